# flags: open long 0.3.0
"""Before the finalization of an upgrade from 0.3.0, a writer whose search_path selects another callee stores a wrong key in a unique function index.

Promise: a unique index accepts no duplicate.
Cause: format 3 has no recorded path, so each writer uses its own, as in release 0.3.0. --control runs `upgrade finalize` first.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from function_definitions import format_function
from function_index_support import INDEXED_TABLE
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

with open_release_group(RELEASE_3_EXECUTABLE, 25000) as group:
    execute_sql(group.connect(), f"""CREATE SCHEMA library; {format_function("library.add_fee(int)", "$1 * 100")}
        {format_function("add_fee(int)", "$1")} {format_function("make_code(int)", "add_fee($1)")} {INDEXED_TABLE}""")
    restart_nodes(group, NEW_EXECUTABLE)
    if IS_CONTROL:
        finalize_upgrade(group)
    check_equal("duplicate", try_sql(group.connect(), "SET search_path = library, public; INSERT INTO accounts VALUES (1)"), "23505")
exit_with_result()
