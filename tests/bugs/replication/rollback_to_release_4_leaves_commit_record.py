# flags: long 0.4.0
"""An only voter that has returned to release 0.4.0 on its pre-upgrade copy, and was confirmed there, refuses service after the next upgrade.

Promise: an ordinary restart, also after a restore or a return to 0.4.0, needs no operator. runbooks.md: "A single node needs it once after each copy".
Cause: release 0.4.0 consumes the confirmation without removing the commit record. The record has no identity of the history, so
InspectCommitRecord applies the index of the abandoned history to the confirmed one, until that has more entries.
--control returns to 0.4.0 on the current directory.
"""
import os
import signal

from consensus_support import EXECUTABLE, IS_CONTROL, check_equal, commit_payment, create_payments_table, exit_with_result, open_group, require_result


def restart_node(executable):
    node.stop_server(signal.SIGTERM)
    node.executable = executable
    node.start_server()


with open_group(0) as group:
    os.environ["XDG_STATE_HOME"] = str(group.root / "state")
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_4_0"]
    group.found_group([node])
    create_payments_table(group)
    node.stop_server(signal.SIGTERM)
    copy_path = node.copy_directory()
    restart_node(EXECUTABLE)
    for _ in range(50):
        commit_payment(group, "trial of the new release")
    node.stop_server(signal.SIGTERM)
    node.executable = os.environ["TALLYDB_0_4_0"]
    if not IS_CONTROL:
        node.restore_directory(copy_path)
        node.confirm_directory()
    node.start_server()
    commit_payment(group, "after the return")
    restart_node(os.environ["TALLYDB_0_4_0"])
    require_result(group.try_connect(10), "release 0.4.0 does not serve after a restart")
    restart_node(EXECUTABLE)
    check_equal("the node serves after the second upgrade", group.try_connect(10) is not None, True)
    print(*[line for line in node.log_path.read_text().splitlines() if " warn" in line][-3:], sep="\n")
exit_with_result()
