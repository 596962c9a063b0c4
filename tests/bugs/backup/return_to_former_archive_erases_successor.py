"""log_archive_directory changes from A to B and back to A, as during maintenance of A's volume, and the node
purges its log in between. `restore` of A then fails with a missing entry, with and without a target.
Both archives are intact and available.

Cause: RunRound (src/backup/log_archiver.cc) overwrites the node's progress record in A, and so the only
reference to B.
--control stays with B.
"""
import signal

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              require_result, wait_until)
from restores_support import (COUNT_QUERY, PURGE_SETTINGS, configure_archive, create_tables, insert_padding,
                              insert_payments, take_backup, wait_for_archives)

with open_group(1, ["log_archive_interval_ms=100", "engine_sync_interval_ms=300", *PURGE_SETTINGS]) as group:
    node, repository = group.nodes[0], group.root / "repository"
    configure_archive(group, node, repository)
    create_tables(group)
    take_backup(node, repository)
    configure_archive(group, node, group.root / "temporary")
    insert_payments(group, 10)
    [(index, target_time)] = group.commit_sql("SELECT tallydb_applied_index(), clock_timestamp()::text")
    insert_padding(group, 3)
    require_result(wait_until(lambda: group.get_primary_report(node)["first_log_index"] > index), "no purge")
    if not IS_CONTROL:
        configure_archive(group, node, repository)
    insert_payments(group, 10)
    wait_for_archives([node])
    node.stop_server(signal.SIGTERM)  # Stores the progress record.
    check_equal("newest state", query_restored_copy(group, repository, COUNT_QUERY), [(20,)])
    check_equal("state at --to-time",
                query_restored_copy(group, repository, COUNT_QUERY, "--to-time", target_time), [(10,)])
exit_with_result()
