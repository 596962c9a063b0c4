# flags: long 0.3.0
"""An only voter that has returned to release 0.3.0 on its pre-upgrade copy refuses service after the next upgrade, however long its log is by then.

Promise: an upgrade needs no confirmation of the directory. Release 0.3.0 has served this history, which is longer than the recorded one.
Cause: IsDirectoryCopy takes any record beside a directory without `origin` for a copy, without a comparison of the index.
--control returns to 0.3.0 on the current directory.
"""
import os
import signal

from consensus_support import EXECUTABLE, IS_CONTROL, check_equal, commit_payment, create_payments_table, exit_with_result, open_group

with open_group(0) as group:
    os.environ["XDG_STATE_HOME"] = str(group.root / "state")
    group.settings = ["memory_budget_mb=256"]
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_3_0"]
    group.found_group([node])
    create_payments_table(group)
    node.stop_server(signal.SIGTERM)
    copy_path = node.copy_directory()
    node.executable = EXECUTABLE
    node.start_server()
    commit_payment(group, "trial of the new release")
    node.stop_server(signal.SIGTERM)
    node.executable = os.environ["TALLYDB_0_3_0"]
    if not IS_CONTROL:
        node.restore_directory(copy_path)
    node.start_server()
    for _ in range(50):
        commit_payment(group, "after the return")
    node.stop_server(signal.SIGTERM)
    node.executable = EXECUTABLE
    node.start_server()
    check_equal("the node serves after the second upgrade", group.try_connect(10) is not None, True)
exit_with_result()
