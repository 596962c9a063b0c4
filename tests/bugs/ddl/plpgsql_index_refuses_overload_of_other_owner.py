"""An index stores other keys than a query computes if its PL/pgSQL function needs another role's overload.

Cause: the call ignored that overload, and so selected another one or failed with a catchable 42883.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from function_definitions import format_function
from function_index_support import INDEXED_TABLE, ROLES, check_index, check_refusal, format_as_role

CALLER = """CREATE OR REPLACE FUNCTION public.make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN {}; EXCEPTION WHEN others THEN RETURN NULL; END';"""
CALLS = {"round(float8, int)": "round($1::float8, 2)", "add_fee(int)": "add_fee($1)",
         "library.add_fee(bigint)": "add_fee($1::bigint)"}

with open_database(24640) as connect:
    connection = connect()
    execute_sql(connection, ROLES + format_function("add_fee(bigint)", "NULL::int")
                + "CREATE SCHEMA library AUTHORIZATION maintainer; SET search_path = library, public")
    for signature, call in CALLS.items():
        execute_sql(connection, format_as_role("maintainer", format_function(signature, "$1::int")) + CALLER.format(call))
        check_refusal(connection, f"FUNCTION {signature}")
    # An overload that no call selects has no effect.
    execute_sql(connection, CALLER.format("sqrt($1)") + INDEXED_TABLE)
    execute_sql(connection, format_as_role("maintainer", format_function("sqrt(date)", "0") + format_function("get_root(int)", "0")))
    check_equal("redirection", try_sql(connection, "ALTER FUNCTION get_root RENAME TO sqrt"), "42501")
    check_index(connection)
exit_with_result()
