# flags: open long 0.1.0 0.2.0 0.3.0
"""A group whose members never changed reports no old-disk tolerance after its second upgrade.

Trigger: release 0.1.0 founds the group, and release 0.2.0 finalizes its upgrade.
Cause: IsVoterHistoryUnknown treats the membership entry of the finalization as a change of the members.
With --control, release 0.2.0 founds the group.
"""
import os
import signal

from consensus_support import EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group, run_command


def upgrade_group(executable):
    for node in group.nodes:
        node.stop_server(signal.SIGTERM)
        node.executable = executable
        node.start_server()
        group.wait_for_nodes([node])
    group.wait_for_old_disk_tolerance(group.find_primary(), 3)
    run_command("upgrade", "finalize", "--data-dir", group.find_primary().directory, executable=executable)


with open_group(0) as group:
    for _ in range(4):
        group.create_node().executable = os.environ["TALLYDB_0_2_0" if IS_CONTROL else "TALLYDB_0_1_0"]
    group.found_group(group.nodes)
    upgrade_group(os.environ["TALLYDB_0_2_0"])
    upgrade_group(os.environ["TALLYDB_0_3_0"])
    upgrade_group(EXECUTABLE)
    primary = group.find_primary()
    check_equal("tolerates_old_disk", group.wait_for_old_disk_tolerance(primary, 3), True)
    print(group.get_status_text(primary))
exit_with_result()
