# flags: long 0.1.0
"""After a direct upgrade from 0.1.0, `name ~* 'éva'` misses the row 'Éva', which 0.1.0 and 0.2.0 find.

Trigger: a statement with `~*`, `!~*` or the flag `i`, and a non-ASCII letter of the other case.
Cause: StatementBuilder::GetDatabaseCollation gives patterns the collation "C" too, but RE2 in 0.1.0 folded
the case of all Unicode letters. --control creates the table with the new release.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from upgrade_support import (IS_CONTROL, NEW_EXECUTABLE, OLD_EXECUTABLE, finalize_upgrade, open_release_group,
                             restart_nodes)

CASES = [("SELECT id FROM customers WHERE name ~* 'éva'", [(1,)]),
         ("SELECT regexp_replace(name, 'é', 'E', 'i') FROM customers", [("Eva",)]),
         ("DELETE FROM customers WHERE name !~* '^[a-zé]+$'", 0)]


def check_patterns(connection, phase):
    for statement, expected in CASES:
        check_equal(f"{statement} {phase}", execute_sql(connection, statement), expected)


with open_release_group(NEW_EXECUTABLE if IS_CONTROL else OLD_EXECUTABLE, 23000) as group:
    execute_sql(group.connect(), """CREATE TABLE customers (id int PRIMARY KEY, name text);
        INSERT INTO customers VALUES (1, 'Éva')""")
    check_patterns(group.connect(), "before the upgrade")
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    check_patterns(group.connect(), "after the upgrade")
exit_with_result()
