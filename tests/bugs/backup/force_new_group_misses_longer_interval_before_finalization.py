# flags: long 0.4.0
"""Before group format 5, `force-new-group` on a partitioned copy misses a primary whose log_archive_interval_ms is longer than the copy's.

Cause: the command observes the archive for the intervals that it knows, and a progress record has its node's interval only from format 5.
--control gives the copy the primary's interval.
"""
import os
import signal
import subprocess

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, require_result, wait_until

with open_operated_group("log_archive_directory={root}/repository", "log_archive_interval_ms=10") as group:
    group.found_group(1, executable=os.environ["TALLYDB_0_4_0"])
    [node] = group.nodes
    node.stop_server(signal.SIGTERM)
    node.update_settings(log_archive_interval_ms=10000 if IS_CONTROL else 10)
    copy_path = node.copy_directory()
    node.update_settings(log_archive_interval_ms=10000)
    node.start_server()
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    require_result(wait_until(lambda: node.get_metrics()["log_archive_lag_entries"] == 0), "the primary does not archive")
    result = subprocess.run(["unshare", "--net", EXECUTABLE, "force-new-group", "--data-dir", copy_path, "--confirm"])
    exit_with_verdict(result.returncode == 0 and "force-new-group exited with 0 beside a primary that archives")
