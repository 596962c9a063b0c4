"""A non-voter that shares the group's archive is cut off, and `force-new-group` runs on it, as in a recovery
drill. The voters continue, remove that member and take a new backup. `restore` of their repository is refused
permanently, also with --to-time, and `repository verify` fails, while `backup` exits with 0.

Cause: ArchiveSet::CheckNotForkedBefore (src/backup/archive_set.cc) obeys the node's record even if the newest
backup is later than the fork and registered by the old group, and no node replaces that record.
--control omits `force-new-group`.
"""
import signal

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              run_command)
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives)

with open_group(1, ["log_archive_interval_ms=100"]) as group:
    repository, primary = group.root / "repository", group.nodes[0]
    configure_archive(group, primary, repository)
    create_tables(group)
    copy = group.create_node()
    copy.initialize_joining_node([primary], "--non-voter")
    copy.start_server()
    group.wait_for_nodes([copy])
    wait_for_archives([primary, copy])
    copy.stop_server(signal.SIGTERM)
    if not IS_CONTROL:
        group.add_packet_rules([f"tcp dport {primary.sql_port + 10} drop"])
        run_command("force-new-group", "--data-dir", copy.directory, "--confirm",
                    "--archive", group.root / "drill")
        group.heal_network()
    group.run_administration(primary, "member", "remove", "--member", copy.peer_address)
    take_backup(primary, repository)
    insert_payments(group, 10, [primary])
    target_time = group.commit_sql("SELECT clock_timestamp()::text", [primary])[0][0]
    insert_payments(group, 10, [primary])
    wait_for_archives([primary])
    check_equal("newest state", query_restored_copy(group, repository, COUNT_QUERY), [(20,)])
    check_equal("state at --to-time",
                query_restored_copy(group, repository, COUNT_QUERY, "--to-time", target_time), [(10,)])
exit_with_result()
