"""An EXCEPTION clause gives an index NULL keys if the dynamic SQL of its function uses another role's object.

Cause: the lookup skipped that object, and reported an ordinary undefined name.
"""
from audit_support import execute_sql, exit_with_result, open_database
from function_definitions import format_function
from function_index_support import ROLES, check_refusal, format_as_role

QUERIES = {"FUNCTION library.add_fee": "SELECT library.add_fee($1)", "FUNCTION add_tax(int)": "SELECT add_tax($1)",
           "VIEW library.fees": "SELECT $1 + fee FROM library.fees", "DOMAIN amount": "SELECT $1::amount"}

with open_database(24640) as connect:
    connection = connect()
    execute_sql(connection, ROLES + "CREATE SCHEMA library AUTHORIZATION maintainer;" + format_function("add_tax(bigint)", "NULL::int")
                + format_as_role("maintainer", format_function("library.add_fee(int)", "$1") + format_function("add_tax(int)", "$1")))
    execute_sql(connection, format_as_role("maintainer", "CREATE VIEW library.fees AS SELECT 1 AS fee; CREATE DOMAIN amount AS int;"))
    for object_name, query in QUERIES.items():
        execute_sql(connection, f"""CREATE OR REPLACE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS $$DECLARE code int; BEGIN EXECUTE '{query}' INTO code USING $1; RETURN code;
            EXCEPTION WHEN others THEN RETURN NULL; END$$""")
        check_refusal(connection, object_name)
exit_with_result()
