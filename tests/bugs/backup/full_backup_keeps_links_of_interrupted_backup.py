# flags: long
"""`backup --full` shares its table files with an older backup, so one damaged block destroys both.

Trigger: the preceding incremental backup was interrupted during its verification.
Cause: PrepareIncompleteDirectory (src/backup/backup.cc) keeps the hard links in backups/incomplete/engine,
and FileDownload::State::IsReusableCopy takes them for files that were copied.
"""
import subprocess
from pathlib import Path

from recovery_support import (EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group,
                              query_restored_copy, require_result)
from restores_support import COUNT_QUERY, create_tables, insert_padding, insert_payments, take_backup


def interrupt_backup(node, repository, file_name):
    """Sends SIGTERM once file_name is linked. Returns whether the backup was still incomplete."""
    link_path = repository / "backups/incomplete/engine" / file_name
    process = subprocess.Popen([EXECUTABLE, "backup", "--data-dir", node.directory,
                                "--repository", repository])
    while process.poll() is None and not link_path.exists():
        pass
    process.terminate()
    process.wait()
    return link_path.exists()


with open_group(1) as group:
    node, repository = group.nodes[0], group.root / "repository"
    create_tables(group)
    insert_payments(group, 100)
    insert_padding(group, 8)
    first_path = Path(take_backup(node, repository)["path"])
    table_path = max(first_path.glob("engine/*.sst"), key=lambda path: path.stat().st_size)
    if not IS_CONTROL:
        require_result(any(interrupt_backup(node, repository, table_path.name) for _ in range(5)),
                       "no backup was interrupted during its verification")
    report = take_backup(node, repository, "--full")
    print(report)
    shared_names = [path.name for path in Path(report["path"]).glob("engine/*") if path.stat().st_nlink > 1]
    check_equal("shared files of the full backup", shared_names, [])
    with open(table_path, "r+b") as file:
        file.write(bytes(4096))
    check_equal("payments of the full backup after damage to the older backup",
                query_restored_copy(group, repository, COUNT_QUERY), [(100,)])
exit_with_result()
