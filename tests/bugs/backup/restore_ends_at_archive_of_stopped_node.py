# flags: long
"""Each node has its own archive, and the backup's node stops first. Where the other archives are absent, `restore` exits with 0
without the later commits.

Cause: a backup recorded only the archive of its node.
--control leaves the other archives available.
"""
import signal

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy, run_command

with open_group(3, ["log_archive_directory=archive"]) as group:
    repository, primary = group.root / "repository", group.find_primary()
    replica = next(node for node in group.nodes if node is not primary)
    other_nodes = [node for node in group.nodes if node is not replica]
    group.commit_sql("CREATE TABLE payments (id int)")
    group.wait_for_nodes([replica])
    run_command("backup", "--data-dir", replica.directory, "--repository", repository)
    replica.stop_server(signal.SIGTERM)
    group.commit_sql("INSERT INTO payments VALUES (1)", other_nodes)
    for node in other_nodes:
        node.stop_server(signal.SIGINT)
        if not IS_CONTROL:
            (node.directory / "archive").rename(node.directory / "unmounted")
    if (rows := query_restored_copy(group, repository, "SELECT count(*) FROM payments")) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(1,)])
exit_with_result()
