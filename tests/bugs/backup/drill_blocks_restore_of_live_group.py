# flags: long 0.4.0
"""A drill of `force-new-group` on a copy of a node makes `restore` refuse the backup repository of the live group, also after later backups.

The drill runs without a network and with `--accept-running-group`, as the runbook describes. The live group then commits, archives and takes
a backup. `repository verify` passes, but `restore` refuses the repository, and its hint sends the operator to the drill's group, which lacks the later commits.

Promise (runbooks.md, "Lost majority"): `--accept-running-group` serves "a drill that no client can reach". backup.md: `verify` fails wherever `restore` would refuse.
Cause: RecordForcedGroup (src/cli/survivor_repositories.cc) writes the fork record to every registered repository, even if the group is known to run. The
copied node overwrites it only in its own archive. HasGroupContinued (src/backup/archive_set.cc) accepts a later backup only if it omits that member.
Release 0.4.0 wrote only to the node's archive, so this is a regression (--release runs that release).
--control omits the drill.
"""
import os
import signal
import subprocess
import sys
import time

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

IS_RELEASE = "--release" in sys.argv
executable = os.environ["TALLYDB_0_4_0"] if IS_RELEASE else EXECUTABLE

with open_operated_group("log_archive_directory={root}/archive", "log_archive_interval_ms=100") as group:
    repository = group.root / "backups"
    group.found_group(4, executable=executable)
    group.execute_sql("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (0)")
    primary = group.get_primary()
    replica = next(node for node in group.nodes if node is not primary)
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", repository, executable=executable)
    time.sleep(1)
    replica.stop_server(signal.SIGTERM)
    copy_path = replica.copy_directory()
    replica.start_server()
    group.wait_for_nodes()
    if not IS_CONTROL:
        options = [] if IS_RELEASE else ["--accept-running-group"]
        subprocess.run(["unshare", "--net", executable, "force-new-group", "--data-dir", copy_path, "--confirm",
                        "--archive", group.root / "drill", *options], check=True)
    for payment_id in range(1, 10):
        group.execute_sql(f"INSERT INTO payments VALUES ({payment_id})")
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", repository, executable=executable)
    time.sleep(3)
    group.kill_nodes()
    print("repository verify:", run_tallydb("repository", "verify", "--repository", repository, check=False, executable=executable).returncode)
    result, restored_node = group.restore_node(repository, executable=executable)
    exit_with_verdict(restored_node is None and f"restore refuses the live group's newest backup: {result.output}")
