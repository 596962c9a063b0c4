# flags: open
"""With dynamic SQL in an index's function, a third role's overload stops the writers with 42501, and so does, with 55000, a function that was
prepared before CREATE INDEX.

Cause: the names in dynamic SQL are unknown, so DDL can neither be refused nor locked out by name. --control omits both functions.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from function_definitions import format_function
from function_index_support import INDEXED_TABLE, ROLES
from transactions_support import IS_CONTROL

with open_database(24640) as connect:
    connection = connect()
    execute_sql(connection, ROLES + format_function("add_fee(bigint)", "$1::int") + """CREATE FUNCTION make_code(id int, OUT code int)
        IMMUTABLE LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT add_fee($1)' INTO code USING id; END$$""")
    execute_sql(connect(), "BEGIN;" + ("" if IS_CONTROL else format_function("add_tax(int)", "$1")) + "PREPARE TRANSACTION 'function'")
    execute_sql(connection, INDEXED_TABLE)
    execute_sql(connection, "COMMIT PREPARED 'function'")
    check_equal("insertion after the prepared function", try_sql(connection, "INSERT INTO accounts VALUES (2)"), 1)
    execute_sql(connection, "REINDEX TABLE accounts")
    if not IS_CONTROL:
        try_sql(connect(), "SET ROLE maintainer;" + format_function("add_fee(int)", "$1"))
    check_equal("insertion after the third role's overload", try_sql(connection, "INSERT INTO accounts VALUES (3)"), 1)
exit_with_result()
