"""An index refuses a third role's overload of its callee, but no other function, and nothing in a schema that this role owns."""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from function_definitions import format_function
from function_index_support import INDEXED_TABLE, ROLES, check_index

EXPECTED_RESULTS = {"add_fee(int)": "2BP01", "add_fee(anyelement)": "2BP01", "add_fee(int, int)": -1, "add_fee(date)": -1, "add_tax(int)": -1,
                    "library.add_fee(smallint)": -1}

with open_database(24640) as connect:
    connection, maintainer = connect(), connect()
    execute_sql(connection, ROLES + "CREATE SCHEMA library AUTHORIZATION maintainer; SET search_path = public, library;"
                + format_function("add_fee(bigint)", "$1::int") + format_function("make_code(int)", "add_fee($1)") + INDEXED_TABLE)
    execute_sql(maintainer, "SET ROLE maintainer")
    for signature, expected_result in EXPECTED_RESULTS.items():
        check_equal(signature, try_sql(maintainer, format_function(signature, "1")), expected_result)
    check_equal("rename", try_sql(maintainer, "ALTER FUNCTION add_tax RENAME TO add_fee"), "2BP01")
    check_equal("insertion", try_sql(connection, "INSERT INTO accounts VALUES (2)"), 1)
    check_index(connection)
exit_with_result()
