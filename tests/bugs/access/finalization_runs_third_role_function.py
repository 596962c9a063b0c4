# flags: long 0.3.0
"""The finalization runs a third role's function as the owner of a table with a stale index, and binds the index to it.

Cause: SelectBinding tried every schema as a search path, and accepted every owner in it.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from function_definitions import format_function
from function_index_support import INDEXED_TABLE, ROLES, format_as_role
from upgrade_support import NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

with open_release_group(RELEASE_3_EXECUTABLE, 25000) as group:
    execute_sql(group.connect(), f"""{ROLES} CREATE ROLE teller; CREATE SCHEMA scratch AUTHORIZATION teller;
        CREATE SEQUENCE private_numbers;
        {format_as_role("maintainer", format_function("add_fee(int)", "$1"))}
        {format_function("make_code(int)", "add_fee($1)")} {INDEXED_TABLE}
        DROP FUNCTION add_fee; {format_as_role("maintainer", format_function("add_fee(int)", "$1 + 1"))}
        {format_as_role("teller", format_function("scratch.add_fee(int)", "$1 + 0 * nextval('public.private_numbers')::int"))}""")
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    connection = group.connect()
    check_equal("is_called", try_sql(connection, "SELECT is_called FROM private_numbers"), [(False,)])
    check_equal("stale indexes", try_sql(connection, "SELECT indexrelid::regclass::text FROM pg_index WHERE indcheckxmin"), [("codes",)])
exit_with_result()
