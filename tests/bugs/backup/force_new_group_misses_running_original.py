# flags: long
"""`force-new-group` on a volume snapshot of the only voter exits with 0, while the original still commits and archives to the shared directory.

The command cannot reach the original over the network, but reads its archive, and even appends its entries. Two groups then accept payments.

Promise (runbooks.md, "Lost majority"): the command "refuses if a primary still writes to an archive".
Cause: CheckNoOtherGroupRuns (src/cli/survivor_repositories.cc) ignores the progress records of the survivor's node id, and returns before it
observes the archive if there is no other. A copy has the id of its original. The same holds if only the copied primary's archive is mounted.
--control adds a non-voter, whose progress record makes the command observe the archive.
"""
import signal
import subprocess
import time

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

with open_operated_group("log_archive_directory={root}/repository", "log_archive_interval_ms=100") as group:
    group.found_group(1)
    [node] = group.nodes
    if IS_CONTROL:
        non_voter = group.create_node()
        non_voter.initialize_joining_node([node], "--non-voter")
        non_voter.start_server()
        group.wait_for_nodes([non_voter])
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    run_tallydb("backup", "--data-dir", node.directory, "--repository", group.root / "repository")
    node.stop_server(signal.SIGTERM)
    copy_path = node.copy_directory()
    node.start_server()
    group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    time.sleep(2)
    command = subprocess.Popen(["unshare", "--net", EXECUTABLE, "force-new-group", "--data-dir", copy_path, "--confirm"])
    while command.poll() is None:
        group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    exit_with_verdict(command.returncode == 0 and "force-new-group exited with 0 while the primary archived new commits")
