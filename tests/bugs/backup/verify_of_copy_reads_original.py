"""A copy of a shared repository lacks an archive file. `repository verify` of the copy exits with 0 while the
original exists. After the loss of the original, the copy does not restore.

Cause: DescribeArchives (src/cli/backup_command.cc) now records the node's own archive among the members, and
ArchiveSet::AddMemberArchives opens that path although `repository` has its id. The original fills the gap.
--control moves the original away before the verification.
"""
import shutil
import signal

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_command
from restores_support import create_tables, insert_payments, take_backup, wait_for_archives

with open_group(0, ["log_archive_interval_ms=100"]) as group:
    repository, node = group.root / "repository", group.create_node()
    group.settings.append(f"log_archive_directory={repository}")
    group.found_group([node])
    create_tables(group)
    take_backup(node, repository)
    path_sets = []
    for _ in range(3):
        insert_payments(group, 10)
        wait_for_archives([node])
        path_sets.append({path for path in (repository / "archive").rglob("*")
                          if path.is_file() and "progress" not in path.name})
    node.stop_server(signal.SIGTERM)
    copy = shutil.copytree(repository, group.root / "copy")
    for path in path_sets[1] - path_sets[0]:
        (copy / path.relative_to(repository)).unlink()
    if IS_CONTROL:
        repository.rename(group.root / "moved")
    result = run_command("repository", "verify", "--repository", copy, check=False)
    print(result.stdout, result.stderr)
    check_equal("verify rejects the copy with a gap", result.returncode != 0, True)
exit_with_result()
