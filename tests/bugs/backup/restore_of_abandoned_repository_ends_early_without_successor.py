# flags: open
"""An abandoned repository returns after the only node and its new archive are lost. Its `restore` exits with 0 without the later commits.

Cause: every readable file equals that of a node that was lost at the time of the unmount.
--control keeps both repositories accessible.
"""
import shutil

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              require_result)
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives)

with open_group(1, ["log_archive_interval_ms=100"]) as group:
    [node] = group.nodes
    repository, new_repository = group.root / "repository", group.root / "new_repository"
    create_tables(group)
    configure_archive(group, node, repository)
    take_backup(node, repository)
    if not IS_CONTROL:
        repository.rename(group.root / "unmounted")
    configure_archive(group, node, new_repository)
    take_backup(node, new_repository, "--abandon-other-repositories")
    insert_payments(group, 100)
    wait_for_archives([node])
    node.stop_server()
    if not IS_CONTROL:
        (group.root / "unmounted").rename(repository)
    require_result(query_restored_copy(group, new_repository, COUNT_QUERY) == [(100,)],
                   "the new repository lacks payments")
    if not IS_CONTROL:
        shutil.rmtree(new_repository)
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
