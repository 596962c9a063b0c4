# flags: long 0.2.0 0.3.0
"""`status` reports the old-disk tolerance although a copy of a former only voter can elect itself.

A sole voter of release 0.3.0 adds a voter of release 0.2.0, which is then upgraded and promoted.
Cause: that node has stored the membership without only_voter_end_index.
With --control, the second voter has the current release from the start.
"""
import os
import signal

from consensus_support import (EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group,
                               require_result, run_command, wait_until)

with open_group(0) as group:
    founder, voter = group.create_node(), group.create_node()
    founder.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group([founder])
    founder.stop_server(signal.SIGTERM)
    founder.executable = os.environ["TALLYDB_0_3_0"]
    founder.start_server()
    group.wait_for_nodes([founder])
    voter.executable = EXECUTABLE if IS_CONTROL else os.environ["TALLYDB_0_2_0"]
    voter.initialize_joining_node([founder])
    voter.start_server()
    run_command("member", "add", "--data-dir", voter.directory, "--timeout", "15")
    require_result(wait_until(lambda: "was the only voter" in group.get_status_text(founder)),
                   "old_disk_risk does not name the founder")
    for executable in (os.environ["TALLYDB_0_3_0"], EXECUTABLE):
        voter.stop_server(signal.SIGTERM)
        voter.executable = executable
        voter.start_server()
        group.promote_node(voter)
        if executable != EXECUTABLE:
            run_command("upgrade", "finalize", "--data-dir", voter.directory, executable=executable)
    check_equal("tolerates_old_disk", bool(group.wait_for_old_disk_tolerance(voter, 3)), False)
exit_with_result()
