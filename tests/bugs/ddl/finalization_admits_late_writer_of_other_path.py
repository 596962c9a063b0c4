# flags: long 0.3.0
"""An index misses the row of a writer with another path that begins during the finalization, and admits its duplicate.

Cause: writers used their own paths until the binding was committed, and a second comparison followed only later.
"""
import concurrent.futures

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from function_definitions import format_function
from function_index_support import check_index
from upgrade_support import NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

# The second table has one row that distinguishes the paths, outside the sample that selects the provisional binding.
for index_path, other_path in (("public", "library, public"), ("library, public", "public")):
    with open_release_group(RELEASE_3_EXECUTABLE, 25000) as group, concurrent.futures.ThreadPoolExecutor() as executor:
        execute_sql(group.connect(), f"""CREATE SCHEMA library; {format_function("library.add_fee(int)", "$1 * 100")}
            {format_function("add_fee(int)", "$1")} {format_function("make_code(int)", "add_fee($1)")}
            CREATE TABLE accounts (id int, position serial PRIMARY KEY); CREATE UNIQUE INDEX codes ON accounts (make_code(id));
            SET search_path = {index_path};
            INSERT INTO accounts SELECT CASE WHEN number = 2000 THEN 7 END FROM generate_series(1, 4000) number""")
        restart_nodes(group, NEW_EXECUTABLE)
        connection, early_writer, late_writer = (group.connect() for _ in range(3))
        execute_sql(connection, f"SET search_path = {index_path}")
        execute_sql(early_writer, "BEGIN; INSERT INTO accounts VALUES (NULL)")
        finalization = executor.submit(finalize_upgrade, group)
        concurrent.futures.wait([finalization], timeout=3)
        execute_sql(late_writer, "SET lock_timeout = '1s'; SET search_path = library, public; INSERT INTO accounts VALUES (0)")
        if try_sql(late_writer, "INSERT INTO accounts VALUES (1)") != "55000":
            check_index(connection)
        execute_sql(early_writer, "COMMIT")
        finalization.result()
        try_sql(late_writer, f"SET search_path = {other_path}; INSERT INTO accounts VALUES (1)")
        check_index(connection)
        check_index(connection, duplicate_id=7)
        check_equal("disabled indexes", try_sql(connection, "SELECT count(*) FROM pg_index WHERE indcheckxmin"), [(0,)])
exit_with_result()
