# flags: long
"""With log_archive_interval_ms=30000, `force-new-group` on a partitioned replica exits with 0 while the other three voters commit and archive.

Promise (runbooks.md, "Lost majority"): the command "refuses if a primary still writes to an archive".
Cause: CheckNoOtherGroupRuns (src/cli/survivor_repositories.cc) observes the archive for at most kMaximumProgressTimeout (15 s), and takes the absence
of a change for the absence of a primary, even if the interval is longer and the primary's confirmed_time is seconds old.
--control uses log_archive_interval_ms=10000.
"""
import signal
import subprocess

from operator_support import (EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb,
                              wait_until)

with open_operated_group("log_archive_directory={root}/repository", f"log_archive_interval_ms={10000 if IS_CONTROL else 30000}") as group:
    repository = group.root / "repository"
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    primary = group.get_primary()
    survivor = next(node for node in group.nodes if node is not primary)
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", repository)
    survivor.stop_server(signal.SIGKILL)
    group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    require_result(wait_until(lambda: primary.get_metrics()["log_archive_lag_entries"] == 0, 70), "the primary does not archive")
    command = subprocess.Popen(["unshare", "--net", EXECUTABLE, "force-new-group", "--data-dir", survivor.directory, "--confirm"])
    while command.poll() is None:
        group.execute_sql("INSERT INTO payments SELECT FROM pg_sleep(0.1)")
    exit_with_verdict(command.returncode == 0 and "force-new-group exited with 0 while the primary committed and archived")
