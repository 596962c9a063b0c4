"""After `force-new-group`, `restore` of the configured repository returns the abandoned history.

Trigger: "Lost majority" with one survivor whose log ends before the shared archive.
Cause: FoundForcedGroup (src/cli/force_new_group_command.cc) creates a repository inside the old one, but
records no divergence or successor in the old one, and no archiver compares with it again.
"""
from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              run_command)
from restores_support import configure_archive, take_backup, wait_for_archives

QUERY = "SELECT history, count(*) FROM payments GROUP BY 1 ORDER BY 1"

with open_group(4, ["log_archive_interval_ms=100"]) as group:
    *others, survivor = group.nodes
    repository = group.root / "repository"
    for node in group.nodes:
        configure_archive(group, node, repository)
    group.commit_sql("CREATE TABLE payments (history text)")
    wait_for_archives(group.nodes)
    take_backup(survivor, repository)
    survivor.stop_server()
    for _ in range(20):
        group.commit_sql("INSERT INTO payments VALUES ('before')", others)
    wait_for_archives(others)
    if not IS_CONTROL:
        for node in others:
            node.stop_server()
        print(run_command("force-new-group", "--data-dir", survivor.directory, "--confirm").stdout)
    survivor.start_server()
    group.wait_for_nodes([survivor])
    for path in repository.glob("group-*"):
        take_backup(survivor, path)
    for _ in range(100):
        group.commit_sql("INSERT INTO payments VALUES ('after')")
    wait_for_archives([survivor])
    expected_rows = group.commit_sql(QUERY)
    print("repository verify:", run_command("repository", "verify", "--repository", repository,
                                            check=False).stdout.strip())
    rows = query_restored_copy(group, repository, QUERY)
    if rows is not None or IS_CONTROL:
        check_equal("payments after a restore that exits with 0", rows, expected_rows)
exit_with_result()
