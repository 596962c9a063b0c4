"""An intact copy of a repository is kept, as a monthly copy or a volume snapshot is. `restore` of the copy
also replays the later commits of the original, without a note. After `repository expire` of the original,
`restore` and `repository verify` of the copy fail with a missing entry.

Cause: ArchiveSet::AddMemberArchives (src/backup/archive_set.cc) opens the recorded path of the node's own
archive although `repository` has its id. --control moves the original away while the copy is read.
"""
import shutil
import signal
import tempfile

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              run_command)
from restores_support import COUNT_QUERY, create_tables, insert_payments, take_backup, wait_for_archives


def check_copy(description):
    node.stop_server(signal.SIGTERM)
    path = repository.rename(tempfile.mkdtemp(dir=group.root) + "/moved") if IS_CONTROL else repository
    check_equal(f"payments {description}, without an option",
                query_restored_copy(group, copy, COUNT_QUERY, expected_error="has later commits"),
                [(10,)] if IS_CONTROL else None)
    check_equal(f"payments {description}",
                query_restored_copy(group, copy, COUNT_QUERY, "--accept-missing-commits"), [(10,)])
    result = run_command("repository", "verify", "--repository", copy, check=False)
    check_equal(f"error of verify {description}", result.stderr if result.returncode else "", "")
    path.rename(repository)
    node.start_server()


with open_group(0, ["log_archive_interval_ms=100"]) as group:
    repository, node = group.root / "repository", group.create_node()
    group.settings.append(f"log_archive_directory={repository}")
    group.found_group([node])
    create_tables(group)
    take_backup(node, repository)
    insert_payments(group, 10)
    wait_for_archives([node])
    node.stop_server(signal.SIGTERM)
    copy = shutil.copytree(repository, group.root / "copy")
    node.start_server()
    group.commit_sql("DELETE FROM payments")
    wait_for_archives([node])
    check_copy("after a later DELETE")
    for _ in range(3):
        insert_payments(group, 1, [node])
        wait_for_archives([node])
    take_backup(node, repository)
    run_command("repository", "expire", "--repository", repository, "--keep", 1)
    check_copy("after the expiry")
exit_with_result()
