"""An overload that is prepared before CREATE INDEX, and committed after it, makes every write fail with 55000 until REINDEX.

Cause: the build locked the objects that it bound, but not their names. --control commits the overload before the build.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from function_definitions import format_function
from function_index_support import check_index
from transactions_support import IS_CONTROL

with open_database(24640) as connect:
    connection = connect()
    execute_sql(connection, format_function("add_fee(bigint)", "$1::int") + format_function("make_code(int)", "add_fee($1)")
                + "CREATE TABLE accounts AS SELECT 1 AS id")
    execute_sql(connect(), "BEGIN;" + format_function("add_fee(int)", "$1 * 100") + ("COMMIT" if IS_CONTROL else "PREPARE TRANSACTION 'overload'"))
    build = "SET lock_timeout = 0; CREATE UNIQUE INDEX IF NOT EXISTS codes ON accounts (make_code(id))"
    try_sql(connection, build)  # Must not wait for the prepare, because it blocks the writers meanwhile.
    if not IS_CONTROL:
        execute_sql(connection, "COMMIT PREPARED 'overload'")
    execute_sql(connection, build)
    check_equal("insertion", try_sql(connection, "INSERT INTO accounts VALUES (2)"), 1)
    check_index(connection)
exit_with_result()
