# flags: long 0.3.0
"""For a stale index, the finalization runs a third role's overload of a built-in function as the table's owner.

Cause: SelectsSubstitutedObject compared the overload only with user-defined objects.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from function_definitions import format_function
from function_index_support import INDEXED_TABLE, format_as_role
from upgrade_support import NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

with open_release_group(RELEASE_3_EXECUTABLE, 25000) as group:
    execute_sql(group.connect(), f"""CREATE ROLE teller; CREATE SCHEMA scratch AUTHORIZATION teller; CREATE SEQUENCE private_numbers;
        {format_function("get_fee()", "0")} {format_function("make_code(int)", "sqrt($1)::int + get_fee()")} {INDEXED_TABLE}
        DROP FUNCTION get_fee; {format_function("get_fee()", "1")}
        {format_as_role("teller", format_function("scratch.sqrt(int)", "nextval('public.private_numbers')::int"))}""")
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    check_equal("is_called", try_sql(group.connect(), "SELECT is_called FROM private_numbers"), [(False,)])
exit_with_result()
