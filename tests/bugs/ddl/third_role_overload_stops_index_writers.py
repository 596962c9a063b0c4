"""A role with CREATE on a schema of an index's path can make its writes fail with 42501, with an overload that a call selects."""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from function_definitions import format_function
from function_index_support import INDEXED_TABLE, ROLES

with open_database(24640) as connect:
    connection = connect()
    execute_sql(connection, ROLES + format_function("add_fee(bigint)", "$1::int") + format_function("make_code(int)", "add_fee($1)")
                + INDEXED_TABLE)
    try_sql(connect(), "SET ROLE maintainer;" + format_function("add_fee(int)", "$1"))
    check_equal("insertion", try_sql(connection, "INSERT INTO accounts VALUES (2)"), 1)
exit_with_result()
