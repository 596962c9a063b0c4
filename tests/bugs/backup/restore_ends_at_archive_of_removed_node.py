# flags: long
"""`restore` exits with 0 without the commits after the removal of the node that supplied the newest backup.

Trigger: each node has its own archive, and that node is removed (with --isolated: partitioned).
Cause: SelectArchive (src/backup/restore.cc) reads only the archive of that node. Worker::RunRound
(src/backup/log_archiver.cc) returns for a removed node without recording that the group continues elsewhere.
"""
import sys

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              run_command)
from restores_support import (COUNT_QUERY, configure_archive, create_tables, get_archive_metrics,
                              insert_payments, take_backup, wait_for_archives)

with open_group(4, ["log_archive_interval_ms=100"]) as group:
    *others, source = group.nodes
    for node in group.nodes:
        configure_archive(group, node, group.root / f"archive{node.index}")
    group.promote_node(others[0])
    create_tables(group)
    wait_for_archives(group.nodes)
    repository = group.root / "repository"
    take_backup(source, repository)
    wait_for_archives(group.nodes)
    if not IS_CONTROL and "--isolated" in sys.argv:
        group.add_packet_rules([f"tcp {field} {source.sql_port + 10} drop" for field in ("sport", "dport")])
    elif not IS_CONTROL:
        group.run_administration(others[0], "member", "remove", "--member", source.peer_address)
    insert_payments(group, 100, others)
    wait_for_archives(group.nodes if IS_CONTROL else others)
    print("lag and gap of the other members:", [get_archive_metrics(node) for node in others])
    print("repository verify:", run_command("repository", "verify", "--repository", repository,
                                            check=False).stdout.strip())
    rows = query_restored_copy(group, repository, COUNT_QUERY)
    if rows is not None or IS_CONTROL:
        check_equal("payments after a restore that exits with 0", rows, [(100,)])
    check_equal("payments with the archive of a member", query_restored_copy(
        group, repository, COUNT_QUERY, "--archive", group.root / "archive0"), [(100,)])
exit_with_result()
