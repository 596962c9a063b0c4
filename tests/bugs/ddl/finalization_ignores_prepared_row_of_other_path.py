# flags: long 0.3.0
"""If two paths reproduce the committed entries of an index, the finalization can bind the one that a prepared row did not use.

Cause: CompareKeys read only committed rows.
"""
from audit_support import execute_sql, exit_with_result
from function_definitions import format_function
from function_index_support import check_index
from upgrade_support import NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

with open_release_group(RELEASE_3_EXECUTABLE, 25000) as group:
    execute_sql(group.connect(), f"""CREATE SCHEMA library; {format_function("library.add_fee(int)", "$1 * 100")}
        {format_function("add_fee(int)", "$1")} {format_function("make_code(int)", "add_fee($1)")}
        CREATE TABLE accounts AS SELECT 0 AS id; CREATE UNIQUE INDEX ON accounts (make_code(id))""")
    execute_sql(group.connect(), "BEGIN; SET search_path = library, public; INSERT INTO accounts VALUES (1); PREPARE TRANSACTION 'opening'")
    restart_nodes(group, NEW_EXECUTABLE)
    connection = group.connect()
    finalize_upgrade(group)
    execute_sql(connection, "COMMIT PREPARED 'opening'")
    for search_path in ("public", "library, public"):
        execute_sql(connection, f"SET search_path = {search_path}")
        check_index(connection)
exit_with_result()
