# flags: long
"""A second survivor is forced with exit code 0, although the shared archive records the first forced group. Two groups then accept payments.

The second survivor was paused during the first run. When it resumes and stops (step 1 of the runbook), it archives the commits that the lost
primary had not yet archived. The command cannot reach the first survivor over the network.

Promise (runbooks.md, "Lost majority"): the command refuses "if an archive shows that another survivor has been forced".
Cause: CheckNoOtherGroupRuns (src/cli/survivor_repositories.cc) takes any entry after the record's index for proof that the old group has continued,
even one that was committed before the record was written.
--control kills the second survivor, which then archives nothing.
"""
import signal
import subprocess
import time

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until

with open_operated_group("log_archive_directory={root}/repository", "log_archive_interval_ms=3000") as group:
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    primary = group.get_primary()
    first_survivor, second_survivor, lost_replica = [node for node in group.nodes if node is not primary]
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", group.root / "repository")
    first_survivor.stop_server(signal.SIGTERM)
    group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    require_result(wait_until(lambda: primary.get_metrics()["log_archive_lag_entries"] == 0), "the primary does not archive")
    group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    time.sleep(0.5)
    second_survivor.send_signal(signal.SIGSTOP)
    primary.stop_server()
    lost_replica.stop_server()
    print(run_tallydb("force-new-group", "--data-dir", first_survivor.directory, "--confirm").output)
    first_survivor.start_server()
    group.execute_sql("INSERT INTO payments DEFAULT VALUES", [first_survivor])
    if not IS_CONTROL:
        second_survivor.send_signal(signal.SIGCONT)
    second_survivor.stop_server(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    result = subprocess.run(["unshare", "--net", EXECUTABLE, "force-new-group", "--data-dir", second_survivor.directory, "--confirm"])
    exit_with_verdict(result.returncode == 0 and "force-new-group exited with 0 on a second survivor")
