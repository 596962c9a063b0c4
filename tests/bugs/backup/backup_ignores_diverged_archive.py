"""`backup` adds a second history to a repository that the archiver has marked as abandoned.

Trigger: a return to a volume snapshot that is newer than the newest backup, and commits beyond the end of
the archive. With --control the new history is shorter than the archive, and `backup` refuses.
Cause: CreateBackup (src/backup/backup.cc) compares only the newest backup's end and its own end, and does not
read diverged_index of the progress records. It never opens a separate archive.
"""
import signal

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              require_result, run_command, wait_until)
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives)

with open_group(1, ["log_archive_interval_ms=100"]) as group:
    node, repository = group.nodes[0], group.root / "repository"
    configure_archive(group, node, repository)
    create_tables(group)
    take_backup(node, repository)
    node.stop_server(signal.SIGTERM)
    snapshot_path = node.copy_directory()
    node.start_server()
    insert_payments(group, 50)
    wait_for_archives([node])
    node.stop_server(signal.SIGTERM)
    node.restore_directory(snapshot_path)
    node.confirm_directory()
    node.start_server()
    insert_payments(group, 10 if IS_CONTROL else 100)
    require_result(wait_until(lambda: "abandoned" in run_command(
        "repository", "verify", "--repository", repository, check=False).stderr), "no divergence is recorded")
    result = run_command("backup", "--data-dir", node.directory, "--repository", repository, check=False)
    print(result.stdout + result.stderr)
    query_restored_copy(group, repository, COUNT_QUERY)
    check_equal("exit code of a backup into the abandoned repository", result.returncode, 1)
exit_with_result()
