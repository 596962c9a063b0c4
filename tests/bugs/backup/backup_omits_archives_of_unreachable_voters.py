"""Each voter has its own archive. A backup of one node runs while the two others are stopped. They return,
the backup's node fails, and the group commits more. `restore` exits with 0, without those commits and without
a note, although all archives are available and an older backup of the repository records them.

Cause: FetchMemberReports (src/cli/backup_command.cc) omits a member that does not answer, and PlanRestore
reads only the references of the newest backup.
--control keeps the other voters running during the second backup.
"""
import signal

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import COUNT_QUERY, create_tables, insert_payments, take_backup, wait_for_archives

with open_group(3, ["log_archive_directory=archive", "log_archive_interval_ms=100"]) as group:
    repository, source, others = group.root / "repository", group.nodes[0], group.nodes[1:]
    create_tables(group)
    wait_for_archives(group.nodes)
    take_backup(source, repository)
    insert_payments(group, 1)
    wait_for_archives(group.nodes)
    stopped_nodes = [] if IS_CONTROL else others
    for node in stopped_nodes:
        node.stop_server(signal.SIGTERM)
    take_backup(source, repository)
    for node in stopped_nodes:
        node.start_server()
    insert_payments(group, 1)
    group.wait_for_nodes(group.nodes)
    wait_for_archives(group.nodes)
    source.stop_server()
    insert_payments(group, 100, others)
    wait_for_archives(others)
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(102,)])
exit_with_result()
