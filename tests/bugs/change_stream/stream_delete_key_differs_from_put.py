"""A `delete` of the change stream prints another key text than the `put` of the same row.

AddKeyColumns in src/sql/catalog/row_formatter.cc decodes the normalized storage key and does not apply the
column's type modifier: char(n) loses its padding, numeric its scale, and an interval its fields.
A consumer that matches keys by their text keeps the deleted row. --control uses values that are already normalized."""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_for_stream
from backup_support import IS_CONTROL, replay_lines, start_follower

KEYS = {"char(8)": ("'EUR-1'", "'EUR-1234'"), "numeric(12,2)": ("100", "1.25"), "numeric": ("1.50", "1.5"), "interval": ("'1 mon'", "'3 days'")}

with open_group(15600, 1) as group:
    connection = group.connect()
    path = start_follower(group, "stream")
    for number, (type_name, values) in enumerate(KEYS.items()):
        execute_sql(connection, f"CREATE TABLE t{number} (id {type_name} PRIMARY KEY)")
        execute_sql(connection, f"INSERT INTO t{number} VALUES ({values[IS_CONTROL]})")
        execute_sql(connection, f"DELETE FROM t{number}")
    lines = wait_for_stream(connection, path)
    for number, type_name in enumerate(KEYS):
        put_key, delete_key = [row.get("key", row["values"])["id"] for line in lines for row in line["rows"] if row["table"] == f"t{number}"]
        check_equal(f"{type_name} key of the delete", delete_key, put_key)
    check_equal("rows that the consumer retains", {name: rows for name, rows in replay_lines(lines).get_tables().items() if rows and name != "markers"}, {})
exit_with_result()
