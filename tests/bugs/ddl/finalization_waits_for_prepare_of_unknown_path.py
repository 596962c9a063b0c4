# flags: open long 0.3.0
"""The finalization fails and repeats until the decision of a prepare whose index entries fit no search_path.

Cause: the committed and the prepared row have keys from two functions, and REINDEX would wait for the prepare. --control uses one path.
"""
import concurrent.futures

from audit_support import check_equal, execute_sql, exit_with_result
from function_definitions import format_function
from transactions_support import IS_CONTROL
from upgrade_support import NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

with open_release_group(RELEASE_3_EXECUTABLE, 25000) as group, concurrent.futures.ThreadPoolExecutor() as executor:
    execute_sql(group.connect(), f"""CREATE SCHEMA library; {format_function("library.add_fee(int)", "$1 * 100")}
        {format_function("add_fee(int)", "$1")} {format_function("make_code(int)", "add_fee($1)")}
        CREATE TABLE accounts AS SELECT 7 AS id; CREATE UNIQUE INDEX ON accounts (make_code(id))""")
    search_path = "public" if IS_CONTROL else "library, public"
    execute_sql(group.connect(), f"BEGIN; SET search_path = {search_path}; INSERT INTO accounts VALUES (1); PREPARE TRANSACTION 'opening'")
    restart_nodes(group, NEW_EXECUTABLE)
    finalization = executor.submit(finalize_upgrade, group)
    concurrent.futures.wait([finalization], timeout=20)
    check_equal("the finalization succeeds beside the prepare", finalization.done() and finalization.exception() is None, True)
    execute_sql(group.connect(), "COMMIT PREPARED 'opening'")
exit_with_result()
