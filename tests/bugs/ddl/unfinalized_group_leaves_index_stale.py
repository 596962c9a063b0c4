# flags: long 0.3.0
"""Before the finalization, a new function that hides an index's unqualified callee makes a unique index admit a duplicate.

Cause: at format version 3 an index has no recorded search path, so each writer resolves the name. --control finalizes first.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from function_definitions import format_function
from upgrade_support import (IS_CONTROL, NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade, open_release_group,
                             restart_nodes)

with open_release_group(RELEASE_3_EXECUTABLE, 25000) as group:
    execute_sql(group.connect(), f"""{format_function("add_fee(int)", "$1")} {format_function("make_code(int)", "add_fee($1)")}
        CREATE TABLE accounts AS SELECT 7 AS id; CREATE UNIQUE INDEX ON accounts (make_code(id));
        CREATE SCHEMA library; {format_function("library.add_fee(int)", "$1 * 100")}""")
    restart_nodes(group, NEW_EXECUTABLE)
    if IS_CONTROL:
        finalize_upgrade(group)
    connection = group.connect()
    print("rename:", try_sql(connection, "ALTER SCHEMA library RENAME TO tallydb"))  # The path has "$user".
    print("insertion:", try_sql(connection, "INSERT INTO accounts VALUES (7)"))
    check_equal("row count", execute_sql(connection, "SELECT count(*) FROM accounts"), [(1,)])
exit_with_result()
