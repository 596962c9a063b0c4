# flags: long 0.3.0
"""During a rolling upgrade, `force-new-group` of this release finalizes the upgrade without saying so.

Cause: ForceNewGroup (src/server/forced_group.cc) builds a Membership with the default, latest group_format instead of the survivor's.
The machines that still have release 0.1.0 cannot follow step 3 of "Lost majority", and the survivor cannot return to it.
--control runs the command of release 0.1.0.
The script uses release 0.3.0, the oldest that can share a group with this one.
"""
import signal

from recovery_support import (EXECUTABLE, IS_CONTROL, RELEASE_3_EXECUTABLE, check_equal, exit_with_result,
                              found_old_group, open_group, restart_with_executable, run_command, wait_until)

with open_group(0) as group:
    nodes = found_old_group(group, 4, RELEASE_3_EXECUTABLE)
    group.commit_sql("CREATE TABLE payments (id int); INSERT INTO payments VALUES (1)")
    restart_with_executable(group, survivor := nodes[3], EXECUTABLE)
    for node in nodes:
        node.stop_server()
    print(run_command("force-new-group", "--data-dir", survivor.directory, "--confirm", executable=RELEASE_3_EXECUTABLE if IS_CONTROL else EXECUTABLE).stdout)
    survivor.start_server()
    group.wait_for_nodes([survivor])
    survivor.stop_server(signal.SIGTERM)
    survivor.executable = RELEASE_3_EXECUTABLE
    survivor.start_server()
    rows = wait_until(lambda: survivor.query_rows("SELECT id FROM payments"), 8)
    print(survivor.log_path.read_text().splitlines()[-1])
    check_equal("rows after the return to 0.3.0, without `upgrade finalize`", rows, [(1,)])
exit_with_result()
