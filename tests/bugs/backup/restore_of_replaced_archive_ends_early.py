"""A copy replaces an archive at its path. `restore` of the original exits with 0 without the later commits.

Cause: the original has the same files as the archive of a node that was lost at the replacement.
--control takes a backup into the original afterwards.
"""
import shutil
import signal

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy, require_result
from restores_support import COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup, wait_for_archives

with open_group(1, ["log_archive_interval_ms=100"]) as group:
    [node] = group.nodes
    repository, original = group.root / "repository", group.root / "original"
    create_tables(group)
    configure_archive(group, node, repository)
    take_backup(node, repository)
    node.stop_server(signal.SIGTERM)
    repository.rename(original)
    shutil.copytree(original, repository)
    node.start_server()
    insert_payments(group, 100)
    wait_for_archives([node])
    if IS_CONTROL:
        take_backup(node, original)
    node.stop_server()
    require_result(query_restored_copy(group, repository, COUNT_QUERY) == [(100,)], "the copy lacks payments")
    if (rows := query_restored_copy(group, original, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
