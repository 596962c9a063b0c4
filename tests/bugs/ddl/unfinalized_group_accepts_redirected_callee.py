# flags: long 0.3.0
"""Before the finalization, other DDL than a replacement changes the result of an index's function, and a unique index admits a duplicate.

Cause: at format version 3 only a replacement rebuilds an index. DDL that keeps every result must succeed. --control finalizes first.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from function_definitions import format_function
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

REDIRECTIONS = [f"DROP FUNCTION add_fee(bigint); {format_function('add_fee(bigint)', '$1 * 100')}",
                format_function("add_fee(int)", "$1 * 200"),
                f"CREATE SCHEMA tallydb; {format_function('tallydb.add_fee(int)', '$1 * 300')}"]
HARMLESS_STATEMENTS = [f"DROP FUNCTION add_fee(bigint); {format_function('add_fee(bigint)', '$1')}",
                       "CREATE SCHEMA reports; CREATE TABLE reports.totals (id int); ALTER SCHEMA reports RENAME TO summaries",
                       "ALTER TABLE accounts ADD note text", format_function("other(int)", "$1")]

with open_release_group(RELEASE_3_EXECUTABLE, 25000) as group:
    execute_sql(group.connect(), f"""{format_function("add_fee(bigint)", "$1")} {format_function("make_code(int)", "add_fee($1)")}
        CREATE TABLE accounts AS SELECT 7 AS id; CREATE UNIQUE INDEX ON accounts (make_code(id))""")
    restart_nodes(group, NEW_EXECUTABLE)
    if IS_CONTROL:
        finalize_upgrade(group)
    connection = group.connect()
    for statement in HARMLESS_STATEMENTS:
        execute_sql(connection, statement)
    for statement in REDIRECTIONS:
        print(statement, try_sql(connection, statement), try_sql(connection, "INSERT INTO accounts VALUES (7)"))
        check_equal(f"row count after {statement}", execute_sql(connection, "SELECT count(*) FROM accounts"), [(1,)])
exit_with_result()
