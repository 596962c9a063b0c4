# flags: long 0.2.0
"""A stream that continues with --from-index passes the removal of a primary key's scale by release 0.2.0. It deletes
the key 1.5 of a row that the earlier stream has put as 1.50.

Cause: ChangeFollower::StartStream (src/cli/change_follower.cc) has only the snapshot's definition, and does not read
the earlier one from the retained log. A follower that fails and names the table passes. --control omits the ALTER TABLE.
"""
import os
import sys

from follower_support import read_stream
from recovery_support import check_equal, exit_with_result, open_group


def list_keys(lines):
    return [row.get("key", row["values"])["id"] for line in lines for row in line["rows"] if row["table"] == "prices"]


is_control = "--control" in sys.argv
with open_group(0) as group:
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group([node])
    group.commit_sql("CREATE TABLE prices (id numeric(10,2) PRIMARY KEY)")
    group.commit_sql("INSERT INTO prices VALUES (1.5)")
    first_lines, _ = read_stream(group)
    check_equal("key of the put", list_keys(first_lines), ["1.50"])
    if not is_control:
        group.commit_sql("ALTER TABLE prices ALTER id TYPE numeric")
    group.commit_sql("DELETE FROM prices")
    lines, error_text = read_stream(group, "--from-index", first_lines[-1]["index"] + 1, "--ignore-history")
    is_refused = not is_control and "primary key of table prices" in error_text
    check_equal("key of the delete", list_keys(lines), [] if is_refused else ["1.50"])
exit_with_result()
