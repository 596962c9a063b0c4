"""If the backup host's repository has the path of the node's own archive, each `restore` there exits with 0 without the archived commits.

Cause: FindSeparateArchive (src/cli/backup_command.cc) takes equal paths on two machines for one directory, although this one has no
archive and the node reports an archived index. So no backup ever records the archive. A mount namespace stands in for the backup host.
--control uses another path there, and `restore` asks for the archive.
"""
import time

from recovery_support import EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group, run_command

with open_group(0) as group:
    archive, host_volume = group.root / "backup", group.root / "volume-of-backup-host"
    host_volume.mkdir()
    group.settings.append(f"log_archive_directory={archive}")
    group.found_group([node := group.create_node()])
    repository = archive / "other" if IS_CONTROL else archive

    def run_on_backup_host(*arguments):
        return run_command("-m", "sh", "-c", f'mount --bind {host_volume} {archive} && exec "$0" "$@"', EXECUTABLE, *arguments,
                           "--repository", repository, executable="unshare", check=False)

    group.commit_sql("CREATE TABLE payments (id int)")
    time.sleep(2)
    result = run_on_backup_host("backup", "--peer", node.peer_address, "--credentials", group.credentials_path)
    if result.returncode != 0:
        print("first backup:", result.stderr.strip())
        run_on_backup_host("repository", "create", "--peer", node.peer_address, "--credentials", group.credentials_path)
        result = run_on_backup_host("backup", "--peer", node.peer_address, "--credentials", group.credentials_path)
    group.commit_sql("INSERT INTO payments SELECT generate_series(1, 100)")
    time.sleep(3)
    restored = group.create_node()
    result = run_on_backup_host("restore", "--data-dir", restored.directory, "--port", restored.sql_port, "--set", "memory_budget_mb=256")
    print("restore:", result.returncode, result.stdout[:62] or result.stderr.strip())
    if result.returncode == 0:
        restored.start_server()
        check_equal("payments after a restore with exit code 0", group.commit_sql("SELECT count(*) FROM payments", [restored]), [(100,)])
exit_with_result()
