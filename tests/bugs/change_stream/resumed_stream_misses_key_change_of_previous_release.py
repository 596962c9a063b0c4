# flags: long 0.2.0 0.3.0
"""Release 0.2.0 removes the scale of a numeric primary key while the new `log dump --follow` is stopped. The resumed
stream deletes the key 1.5 of a row that it has put as 1.50, and does not fail.

Cause: 0.2.0 stores no earlier definition at that change, so the resumed command knows only the later one.
The follower must fail before the delete. --control omits the ALTER TABLE.
"""
import json
import os
import subprocess

from recovery_support import EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group, require_result, restart_with_executable, wait_until


def find_row(operation, *arguments):
    """Returns the key text of the first such row of prices and its line, or None twice if the follower reports the key change."""
    with subprocess.Popen([EXECUTABLE, "log", "dump", "--follow", "--peer", replica.peer_address, "--credentials", group.credentials_path,
                           *arguments], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as follower:
        try:
            for line in map(json.loads, follower.stdout):
                for row in line["rows"]:
                    if (row["table"], row["operation"]) == ("prices", operation):
                        return row.get("key", row["values"])["id"], line
            error_text = follower.stderr.read()
            check_equal(f"exit code, and {error_text=} reports the key change",
                        (follower.wait(), "removed the scale or length of the primary key of table prices" in error_text), (1, True))
            return None, None
        finally:
            follower.kill()


with open_group(0) as group:
    nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group(nodes)
    replica = next(node for node in nodes if node is not group.find_primary())
    restart_with_executable(group, replica, os.environ["TALLYDB_0_3_0"])
    group.commit_sql("CREATE TABLE prices (id numeric(10,2) PRIMARY KEY)")
    group.commit_sql("INSERT INTO prices VALUES (1.5)")
    put_key, line = find_row("put")
    if not IS_CONTROL:
        group.commit_sql("ALTER TABLE prices ALTER id TYPE numeric")
    group.commit_sql("DELETE FROM prices")
    require_result(wait_until(lambda: not replica.query_rows("TABLE prices")), "the replica lags")
    delete_key, _ = find_row("delete", "--resume", line["resume_token"])
    check_equal("key of the delete", delete_key, put_key if IS_CONTROL else None)
exit_with_result()
