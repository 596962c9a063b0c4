# flags: long
"""An only voter whose state directory has become read-only needs an operator at each restart after one confirmed return to a copy.

Promise: an ordinary restart needs no operator. runbooks.md: "A single node needs it once after each copy".
journal/decisions/commit-record.md: an unwritable record never prevents a start.
Cause: ConsumeConfirmation ignores a failed removal of the record, and the data directory does not store that the record is void.
--control keeps the state directory writable.
"""
import os
import signal
import subprocess

from consensus_support import IS_CONTROL, check_equal, commit_payment, create_payments_table, exit_with_result, open_group

with open_group(0) as group:
    state_directory = group.root / "state"
    state_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "none", state_directory], check=True)
    os.environ["XDG_STATE_HOME"] = str(state_directory)
    node = group.create_node()
    group.found_group([node])
    create_payments_table(group)
    node.stop_server(signal.SIGTERM)
    copy_path = node.copy_directory()
    node.start_server()
    for _ in range(20):
        commit_payment(group, "abandoned")
    node.stop_server(signal.SIGTERM)
    if not IS_CONTROL:
        subprocess.run(["mount", "-o", "remount,ro", state_directory], check=True)
    node.restore_directory(copy_path)
    node.confirm_directory()
    node.start_server()
    commit_payment(group, "after the confirmation")
    node.stop_server(signal.SIGTERM)
    node.start_server()
    check_equal("the node serves after a restart", group.try_connect(10) is not None, True)
    subprocess.run(["umount", "-l", state_directory], check=True)
exit_with_result()
