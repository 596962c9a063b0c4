"""An ALTER TABLE that rewrites a table replaces every row with a copy of the first row.

RewriteTable appends each row to encoded_row without clearing it, so each stored value starts with the first
row. --control omits the ALTER TABLE.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group

CHANGES = ["ALTER balance TYPE bigint", "ALTER id TYPE bigint", "ALTER balance TYPE numeric(12, 2)",
           "ADD token uuid DEFAULT gen_random_uuid()", "ADD number serial",
           "ADD cents int GENERATED ALWAYS AS (100 * balance) STORED"]

with open_group(27700, 1) as group:
    connection = group.connect()
    for change in CHANGES:
        execute_sql(connection, """CREATE TABLE accounts (id int PRIMARY KEY, balance int);
            INSERT INTO accounts VALUES (1, 100), (2, 200), (3, 300)""")
        if "--control" not in sys.argv:
            execute_sql(connection, f"ALTER TABLE accounts {change}")
        rows = execute_sql(connection, "SELECT id, balance FROM accounts ORDER BY id")
        check_equal(f"rows after {change}", rows, [(1, 100), (2, 200), (3, 300)])
        execute_sql(connection, "DROP TABLE accounts")
exit_with_result()
