"""If every reachable node has purged a follower's entry and one node is down, the follower waits without a message, and
can then report a connection failure instead of the purge.

Cause: ChangeFollower::Run (src/cli/change_follower.cc) returned the error of the last node that it asked.
--control stops no node.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command, wait_for_stream, wait_until
from backup_support import IS_CONTROL, start_follower

with open_group(17400, 3, ["memory_budget_mb=256", "log_segment_size_mb=1", "log_retention_size_mb=2"]) as group:
    connection = group.connect()
    token = wait_for_stream(connection, start_follower(group, "first"))[-1]["resume_token"]
    group.processes[-1].kill()
    execute_sql(connection, "CREATE TABLE filler (content text)")
    (index,), = execute_sql(connection, "SELECT tallydb_last_commit_index()")

    def is_entry_purged():
        execute_sql(connection, "INSERT INTO filler SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 10000)")
        return all("was purged" in run_command("log", "dump", "--data-dir", group.get_node_directory(node_index), "--from-index", index,
                                               check=False).stderr for node_index in range(3))

    if not wait_until(is_entry_purged):
        raise TimeoutError(f"a node has not purged index={index}")
    if not IS_CONTROL:
        group.stop_node(2)
    error_path = start_follower(group, "second", "--resume", token, "--timeout", 3600).with_suffix(".stderr")
    check_equal("the purge is reported before --timeout", bool(wait_until(lambda: "purged" in error_path.read_text(), 20)), True)
    for attempt in range(4):
        result = run_command("log", "dump", "--follow", "--dir", group.directory, "--resume", token, "--timeout", 1, check=False)
        check_equal(f"exit code, and the error names the purge in {result.stderr!r}",
                    (result.returncode, "purged" in result.stderr.partition("error:")[2]), (1, True))
exit_with_result()
