# flags: long
"""With --dir, a resumed follower fails at once with "is purged" if one node has purged its entry while the nodes that
have it restart. It should wait for --timeout, and a consumer that believes the message copies its tables again.

Cause: ChangeFollower::Run (src/cli/change_follower.cc) adds each refusal of the same node to refusal_count, which
thus reaches the number of nodes. --control keeps the other nodes running.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command, wait_for_stream, wait_until
from backup_support import IS_CONTROL, start_follower

with open_group(17400, 3, ["memory_budget_mb=256", "log_segment_size_mb=1"]) as group:
    connection = group.connect()
    line = wait_for_stream(connection, start_follower(group, "first"))[-1]
    group.processes[-1].kill()
    group.stop_node(0)
    with open(group.get_node_directory(0) / "tallydb.toml", "a") as settings:
        settings.write("\nlog_retention_size_mb = 2\n")  # A smaller volume or a recent seed has the same effect.
    group.start_node(0)
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE filler (content text)")

    def is_entry_purged():
        execute_sql(connection, "INSERT INTO filler SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 10000)")
        return "was purged" in run_command("log", "dump", "--data-dir", group.get_node_directory(0), "--from-index", line["index"], check=False).stderr

    if not wait_until(is_entry_purged):
        raise TimeoutError(f"node0 has not purged index={line['index']}")
    restarted_indexes = [] if IS_CONTROL else [1, 2]
    for index in restarted_indexes:
        group.stop_node(index)
    path = start_follower(group, "second", "--resume", line["resume_token"], "--timeout", 60)
    follower = group.processes[-1]
    time.sleep(3)
    for index in restarted_indexes:
        group.start_node(index)
    wait_until(lambda: follower.poll() is not None or path.read_text())
    check_equal("exit code and error of the follower", (follower.poll(), path.with_suffix(".stderr").read_text()), (None, ""))
    lines = wait_for_stream(group.connect(), path) or []
    check_equal("first line of the resumed stream", [(first["index"], first["rows"]) for first in lines[:1]], [(line["index"], line["rows"])])
exit_with_result()
