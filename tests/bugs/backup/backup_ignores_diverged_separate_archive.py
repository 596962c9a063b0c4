"""As backup/backup_ignores_diverged_archive, with an archive that is separate from the repository.
After a return to a volume snapshot, `backup` exits with 0, and `restore` refuses its result.

Cause: TakeBackup (src/cli/backup_command.cc) reads is_archive_diverged only of the other members, and
CheckArchiveIsCurrent (src/backup/backup.cc) only the repository's own progress records.
--control makes the repository the archive.
"""
import signal

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              require_result, run_command, wait_until)
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives)

with open_group(1, ["log_archive_interval_ms=100"]) as group:
    node, repository = group.nodes[0], group.root / "repository"
    configure_archive(group, node, repository if IS_CONTROL else group.root / "archive")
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
    insert_payments(group, 100)
    require_result(wait_until(lambda: "abandoned" in run_command(
        "repository", "verify", "--repository", repository, check=False).stderr), "no divergence is recorded")
    result = run_command("backup", "--data-dir", node.directory, "--repository", repository, check=False)
    if result.returncode == 0:
        check_equal("payments in a backup with exit code 0",
                    query_restored_copy(group, repository, COUNT_QUERY), [(100,)])
exit_with_result()
