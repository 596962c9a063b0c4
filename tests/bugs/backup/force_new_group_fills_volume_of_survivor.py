"""The survivor was down while the group archived more log than its volume has free. `force-new-group --confirm` appends the archive
until the volume is full, and fails. With --accept-missing-commits it fails in the same way, so no option continues the group, and the
appended segments stay on the full volume. Release 0.4.0 continues the group from the survivor's log.

Promise (runbooks.md, "Lost majority"; --help): if a repository has commits that the command cannot append, it refuses, and
--accept-missing-commits continues without them.
Cause: ContinueSurvivorLog (src/server/forced_group.cc) checks no free space, and AppendLaterEntries
(src/cli/force_new_group_command.cc) returns its error before the flag is read.
--control gives the survivor a volume that holds the archived entries.
"""
import shutil
import subprocess
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb, wait_until

with open_operated_group("log_archive_directory={root}/repository", "minimum_free_space_mb=8") as group:
    volume = group.root / "node3"
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={400 if IS_CONTROL else 80}m", "tmpfs", volume], check=True)
    group.found_group(4)
    survivor = group.nodes[3]
    group.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY, version int, note text)")
    group.execute_sql("INSERT INTO accounts SELECT generate_series(1, 100), 0, repeat('x', 5000)")
    time.sleep(1)
    survivor.stop_server()
    for _ in range(5):
        wait_until(lambda: group.execute_sql("UPDATE accounts SET version = version + 1; COMMIT;" * 50))
    time.sleep(3)  # Exceeds log_archive_interval_ms.
    group.kill_nodes()
    run_tallydb("force-new-group", "--data-dir", survivor.directory, "--confirm", check=False)
    is_forced = any((group.root / "repository").glob("group-*"))
    result = None if is_forced else run_tallydb("force-new-group", "--data-dir", survivor.directory, "--confirm", "--accept-missing-commits", check=False)
    if result and result.returncode != 0:
        exit_with_verdict(f"--accept-missing-commits fails with free_bytes={shutil.disk_usage(volume).free}: {result.stderr}")
    survivor.start_server()
    group.execute_sql("INSERT INTO accounts VALUES (0, 0, '')", [survivor])
exit_with_verdict("")
