# flags: long 0.1.0
"""After an upgrade from 0.1.0, `lower(name) = lower($1)` misses a row whose name equals $1 byte for byte.

Trigger: a text column of 0.1.0 without COLLATE, and a value with a non-ASCII letter of the other case.
Cause: ConvertVersion1Table (src/sql/catalog/version1_expressions.cc) gives every text column COLLATE "C",
while literals, parameters and new columns have the letter case of C.UTF-8. Releases 0.1.0 and 0.2.0 and
PostgreSQL convert both operands alike. --control creates the table with the new release.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from upgrade_support import (IS_CONTROL, NEW_EXECUTABLE, OLD_EXECUTABLE, finalize_upgrade, open_release_group,
                             restart_nodes)

REGISTRATION = """INSERT INTO customers SELECT 3, 'Éva', 0
    WHERE NOT EXISTS (SELECT 1 FROM customers WHERE lower(name) = lower('Éva'))"""


def check_lookups(connection, phase):
    for condition, expected_id in [("lower(name) = lower('Éva')", 1), ("upper(name) = upper('Müller')", 2)]:
        rows = execute_sql(connection, f"SELECT id FROM customers WHERE id < 3 AND {condition}")
        check_equal(f"{condition} {phase}", rows, [(expected_id,)])
    execute_sql(connection, "CREATE TABLE credits (name text); INSERT INTO credits VALUES ('Éva')")
    row_count = execute_sql(connection, """UPDATE customers SET balance = balance + 10
        WHERE lower(name) IN (SELECT lower(name) FROM credits)""")
    check_equal(f"credited customers {phase}", row_count, 1)
    execute_sql(connection, "DROP TABLE credits")
    check_equal(f"duplicate registrations {phase}", execute_sql(connection, REGISTRATION), 0)


with open_release_group(NEW_EXECUTABLE if IS_CONTROL else OLD_EXECUTABLE, 23000) as group:
    execute_sql(group.connect(), """CREATE TABLE customers (id int PRIMARY KEY, name text, balance int);
        INSERT INTO customers VALUES (1, 'Éva', 0), (2, 'Müller', 0)""")
    check_lookups(group.connect(), "before the upgrade")
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    check_lookups(group.connect(), "after the upgrade")
exit_with_result()
