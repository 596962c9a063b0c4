# flags: long 0.2.0
"""Release 0.2.0 removes the scale or length of a primary key. A resumed stream passes that entry and prints two key
texts for one row, and an uninterrupted one fails although the table has never had a row.

Cause: the check compared two definitions, of which a resumed command lacks the first, instead of the printed keys.
"""
import os

from follower_support import list_tokens, read_stream
from recovery_support import check_equal, exit_with_result, open_group


def list_keys(lines):
    return [row.get("key", row["values"])["id"] for line in lines for row in line["rows"] if row["table"] == "prices"]


for old_type, new_type in [("numeric(10,2)", "numeric"), ("char(5)", "bpchar")]:
    with open_group(0) as group:
        node = group.create_node()
        node.executable = os.environ["TALLYDB_0_2_0"]
        group.found_group([node])
        group.commit_sql(f"CREATE TABLE empty (id {old_type} PRIMARY KEY)")
        group.commit_sql(f"ALTER TABLE empty ALTER id TYPE {new_type}")
        check_equal(f"{old_type}: error at the change of an empty table", read_stream(group)[1], "")
    with open_group(0) as group:
        node = group.create_node()
        node.executable = os.environ["TALLYDB_0_2_0"]
        group.found_group([node])
        for statement in [f"CREATE TABLE prices (id {old_type} PRIMARY KEY, amount int)", "INSERT INTO prices VALUES ('1.5', 1)",
                          "UPDATE prices SET amount = 2", "ALTER TABLE prices ALTER amount SET DEFAULT 0", "UPDATE prices SET amount = 3",
                          f"ALTER TABLE prices ALTER id TYPE {new_type}", "DELETE FROM prices"]:
            group.commit_sql(statement)
        lines, error_text = read_stream(group)
        check_equal(f"{old_type}: the error names the table", "primary key of table prices" in error_text, True)
        for position, token in list_tokens(lines):
            resumed_lines, resumed_error_text = read_stream(group, "--resume", token)
            keys = list_keys(lines[:position] + resumed_lines)
            check_equal(f"{old_type}: keys and error after position={position}", (keys, resumed_error_text), (list_keys(lines), error_text))
exit_with_result()
