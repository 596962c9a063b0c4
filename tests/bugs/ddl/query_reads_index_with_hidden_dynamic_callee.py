"""A query misses a row, because it reads an index whose dynamic SQL could not see a function that the query calls.

Cause: outside the search path, AddDynamicTargets omitted the objects of other owners for queries too.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from function_definitions import format_function
from function_index_support import INDEXED_TABLE, ROLES

SETUP = """CREATE SCHEMA library AUTHORIZATION maintainer;
    CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$DECLARE code int; BEGIN
        EXECUTE 'SELECT library.add_fee($1)' INTO code USING $1; RETURN code;
        EXCEPTION WHEN others THEN RETURN NULL; END$$;"""

with open_database(24640) as connect:
    connection = connect()
    execute_sql(connection, ROLES + SETUP + INDEXED_TABLE)
    execute_sql(connect(), "SET ROLE maintainer;" + format_function("library.add_fee(int)", "$1"))
    check_equal("lookup", try_sql(connection, "SELECT id FROM accounts WHERE make_code(id) = 1"), [(1,)])
exit_with_result()
