# flags: long 0.3.0
"""The finalization does not verify the index entries of open transactions.

Cause: it compared the keys once, without a wait. That wait must not block other writers.
"""
import concurrent.futures

from audit_support import execute_sql, exit_with_result
from function_definitions import format_function
from function_index_support import check_index
from upgrade_support import NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

BEGIN_WRITE = "BEGIN; SET search_path = library, public; INSERT INTO accounts VALUES (1)"

with open_release_group(RELEASE_3_EXECUTABLE, 25000) as group, concurrent.futures.ThreadPoolExecutor() as executor:
    execute_sql(group.connect(), f"""CREATE SCHEMA library; {format_function("library.add_fee(int)", "$1 * 100")}
        {format_function("add_fee(int)", "$1")} {format_function("make_code(int)", "add_fee($1)")}
        CREATE TABLE accounts AS SELECT 0 AS id; CREATE UNIQUE INDEX codes ON accounts (make_code(id))""")
    restart_nodes(group, NEW_EXECUTABLE)
    connection, early_writer, late_writer = (group.connect() for _ in range(3))
    execute_sql(early_writer, BEGIN_WRITE)
    finalization = executor.submit(finalize_upgrade, group)
    concurrent.futures.wait([finalization], timeout=3)
    execute_sql(late_writer, "SET lock_timeout = '1s'; BEGIN; INSERT INTO accounts VALUES (NULL)")
    execute_sql(early_writer, "COMMIT")
    concurrent.futures.wait([finalization], timeout=2)
    execute_sql(late_writer, "COMMIT")
    finalization.result()
    check_index(connection)
exit_with_result()
