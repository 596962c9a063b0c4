# flags: long 0.2.0
"""A consumer continues at its last index plus 1, and that entry is the removal of a primary key's scale by release 0.2.0.
The stream reports nothing, and deletes the key 1.5 of a row that it has put as 1.50.

Cause: ChangeFollower::StartStream (src/cli/change_follower.cc) calls AcceptKeyChange for every --from-index.
A follower that fails and names the table passes. --control commits another entry before the ALTER TABLE.
"""
import json
import os
import sys

from follower_support import read_stream, start_follower
from recovery_support import check_equal, exit_with_result, open_group


def list_keys(lines):
    return [row.get("key", row["values"])["id"] for line in lines for row in line["rows"] if row["table"] == "prices"]


with open_group(0) as group:
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group([node])
    group.commit_sql("CREATE TABLE prices (id numeric(10,2) PRIMARY KEY, note text)")
    group.commit_sql("INSERT INTO prices VALUES (1.5)")
    with start_follower(group) as follower:
        put_line = next(line for line in map(json.loads, follower.stdout) if list_keys([line]))
        follower.kill()
    check_equal("key of the put", list_keys([put_line]), ["1.50"])
    if "--control" in sys.argv:
        group.commit_sql("CREATE TABLE notes (id int)")
    # With DROP COLUMN, the table history has the earlier definition.
    group.commit_sql("ALTER TABLE prices ALTER id TYPE numeric, DROP COLUMN note")
    group.commit_sql("DELETE FROM prices")
    lines, error_text = read_stream(group, "--from-index", put_line["index"] + 1, "--ignore-history")
    check_equal("key of the delete", list_keys(lines), [] if "primary key of table prices" in error_text else ["1.50"])
exit_with_result()
