# flags: long
"""A change stream consumer that has read every commit cannot resume after a restart of one second if the group was idle.

Promise: S135 and O29, and log-dump.md: `--resume TOKEN` continues if log_retention_seconds covers the consumer's longest outage.
Here the retention is 30 s and the outage is under 1 s. With default settings, some minutes without a commit suffice.
The consumer has missed nothing, but must start again from a copy of all tables.

Cause: a resume token names the entry of its own line, and ChangeFollower (src/cli/change_follower.cc) prints tokens only with
transactions, so the newest token is as old as the newest commit. Maintenance (src/commit/storage/maintenance.cc) rotates an idle
segment after max(log_retention_seconds, 1 minute) and then purges it, although the follower is connected and current.

--control commits a row every second while the follower is connected.
"""
import sys
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, read_json_lines, run_command, wait_for_stream, wait_until

IS_CONTROL = "--control" in sys.argv

with open_group(17400, 4, ["memory_budget_mb=256", "log_retention_seconds=30"]) as group:
    connection = group.connect()
    first_path, second_path = group.root / "first", group.root / "second"
    follower = group.start_process(["log", "dump", "--follow", "--dir", group.directory], first_path)
    execute_sql(connection, "CREATE TABLE payments (id serial PRIMARY KEY)")
    index = wait_for_stream(connection, first_path)[-1]["index"]

    def is_entry_purged():
        time.sleep(1)
        if IS_CONTROL:
            execute_sql(connection, "INSERT INTO payments DEFAULT VALUES")
        return all("was purged" in run_command("log", "dump", "--data-dir", group.get_node_directory(node_index), "--from-index", index,
                                               check=False).stderr for node_index in range(4))

    print("the entry was purged:", bool(wait_until(is_entry_purged, 100)))
    check_equal("exit code of the connected follower", follower.poll(), None)
    follower.kill()
    follower.wait()
    token = [line["resume_token"] for line in read_json_lines(first_path) if "resume_token" in line][-1]
    follower = group.start_process(["log", "dump", "--follow", "--dir", group.directory, "--resume", token], second_path)
    has_marker = bool(wait_for_stream(connection, second_path))
    check_equal("the resumed stream has a new commit, exit code and error text",
                (has_marker, follower.poll(), second_path.with_suffix(".stderr").read_text()), (True, None, ""))
exit_with_result()
