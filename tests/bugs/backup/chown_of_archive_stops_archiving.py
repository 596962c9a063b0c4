# flags: open
"""A `chown -R` or `chmod -R` of the archive, even one that changes nothing, stops archiving on every node until the next backup.

The backups go to a repository on a backup host, as in the runbook "Daily backup", so the nodes cannot write to it. After the command, each node takes
its unchanged archive for a new one and logs `no restore would find the new archive`. If the nodes are then lost, `restore` exits with 0 and lacks
every commit since that command. If the group has ever had a backup in another repository that is now deleted, the same happens when the archive is the repository,
and later backups exit with 1 without ending the wait.

Promise O8: the primary archives new entries every `log_archive_interval_ms`, and only one interval can be missing if all nodes are lost.
Cause: Repository::ReadFingerprint (src/backup/repository.cc) identifies a directory by the inode number and the status change time (st_ctim) of its file `id`,
so RegisterArchive (src/backup/archive_registry.cc) treats any change of that file's metadata as the replacement of the archive with a copy.
--control omits `chown -R`.
"""
import os
import subprocess
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb, wait_until

with open_operated_group("log_archive_directory={root}/archive", "log_archive_interval_ms=100") as group:
    repository, backup_host_path = group.root / "repository", group.root / "only-on-backup-host"
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY); INSERT INTO payments DEFAULT VALUES")
    primary = group.get_primary()
    run_tallydb("backup", "--peer", primary.peer_address, "--credentials", group.credentials_path, "--repository", repository)
    repository.rename(backup_host_path)
    time.sleep(1)

    if not IS_CONTROL:
        # The command can miss a temporary file of a node, and then exits with 1.
        subprocess.run(["chown", "-R", f"{os.getuid()}:{os.getgid()}", group.root / "archive"], stderr=subprocess.DEVNULL)
    time.sleep(1.5)
    for _ in range(9):
        group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    time.sleep(0.5)
    wait_until(lambda: primary.get_metrics()["log_archive_lag_entries"] == 0, 10)
    print(*[line for line in primary.log_path.read_text().splitlines() if "cannot archive" in line][-1:])
    group.kill_nodes()

    backup_host_path.rename(repository)
    result, restored_node = group.restore_node(repository)
    print("restore exits with", result.returncode, result.output)
    payment_count = group.execute_sql("SELECT count(*) FROM payments", [restored_node])[0][0] if restored_node else 0
    exit_with_verdict(payment_count != 10 and f"restore exits with {result.returncode}, and has {payment_count} of 10 payments that are 100 intervals old")
