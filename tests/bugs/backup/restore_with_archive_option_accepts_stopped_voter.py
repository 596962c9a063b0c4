# flags: long
"""A voter of a group with a shared repository is down since before the backup. As docs/backup.md states, `restore`
without a target must refuse the repository, and must recover every commit with --archive.
"""
from recovery_support import check_equal, exit_with_result, open_group, query_restored_copy, run_command
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives, wait_for_progress_records)

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    source, other_node, stopped_node = nodes = list(group.nodes)
    repository = group.root / "repository"
    create_tables(group)
    for node in nodes:
        configure_archive(group, node, repository)
    insert_payments(group, 50)
    wait_for_archives(nodes)
    wait_for_progress_records(nodes, repository)
    stopped_node.stop_server()
    insert_payments(group, 25)
    take_backup(source, repository)
    insert_payments(group, 25)
    wait_for_progress_records([source, other_node], repository)
    result = run_command("restore", "--repository", repository, "--data-dir", group.root / "refused",
                         "--set", "memory_budget_mb=256", check=False)
    check_equal(f"exit code, and the error names the voter's archive and --archive, stderr={result.stderr!r}",
                (result.returncode, "uses none of the available archives" in result.stderr, "--archive" in result.stderr),
                (1, True, True))
    check_equal("restored payments", query_restored_copy(group, repository, COUNT_QUERY, "--archive", repository), [(100,)])
exit_with_result()
