"""Two voters, each with its own archive, join after the newest backup. The backup's node fails, and the group
commits more. `restore` exits with 0, without those commits and without a note. Lag and gap are 0 on both
voters, and `repository verify` passes.

Cause: ArchiveSet::Open (src/backup/archive_set.cc) knows only the members at the time of the backup. The
replayed membership entries name voters that have no progress record in any opened archive; nothing checks it.
--control takes another backup after the voters have joined.
"""
from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              require_result, run_command, wait_until)
from restores_support import (COUNT_QUERY, create_tables, get_archive_metrics, insert_payments, take_backup,
                              wait_for_archives)


def count_voters(group, node):
    return sum(member["role"] == "voter" for member in group.get_primary_report(node)["members"])


with open_group(1, ["log_archive_directory=archive", "log_archive_interval_ms=100"]) as group:
    repository, source = group.root / "repository", group.nodes[0]
    create_tables(group)
    take_backup(source, repository)
    others = [group.create_node(), group.create_node()]
    for node in others:
        node.initialize_joining_node([source])
        node.start_server()
        group.wait_for_nodes([node])
    require_result(wait_until(lambda: count_voters(group, source) == 3), "the new members are not voters")
    wait_for_archives(group.nodes)
    if IS_CONTROL:
        take_backup(source, repository)
    source.stop_server()
    insert_payments(group, 100, others)
    wait_for_archives(others)
    print("lag and gap:", [get_archive_metrics(node) for node in others])
    print("verify:", run_command("repository", "verify", "--repository", repository, check=False).returncode)
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
