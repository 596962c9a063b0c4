# flags: open long 0.3.0
"""While the finalization verifies a function index, a write fails with 55000 if its search_path gives the function other results.

Cause: the index has only a provisional path until then. Afterwards every writer uses the recorded one.
"""
import concurrent.futures

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from function_definitions import format_function
from upgrade_support import NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

with open_release_group(RELEASE_3_EXECUTABLE, 25000) as group, concurrent.futures.ThreadPoolExecutor() as executor:
    execute_sql(group.connect(), f"""CREATE SCHEMA library; {format_function("library.add_fee(int)", "$1 * 100")}
        {format_function("add_fee(int)", "$1")} {format_function("make_code(int)", "add_fee($1)")}
        CREATE TABLE accounts AS SELECT 7 AS id; CREATE UNIQUE INDEX ON accounts (make_code(id))""")
    restart_nodes(group, NEW_EXECUTABLE)
    early_writer, late_writer = group.connect(), group.connect()
    execute_sql(early_writer, "BEGIN; INSERT INTO accounts VALUES (NULL)")
    finalization = executor.submit(finalize_upgrade, group)
    concurrent.futures.wait([finalization], timeout=3)
    execute_sql(late_writer, "SET lock_timeout = '1s'; SET search_path = library, public")
    result = try_sql(late_writer, "INSERT INTO accounts VALUES (1)")
    execute_sql(early_writer, "COMMIT")
    finalization.result()
    check_equal("row count of the insertion", result, 1)
exit_with_result()
