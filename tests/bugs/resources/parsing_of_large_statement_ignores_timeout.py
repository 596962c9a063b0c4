# flags: open long
"""statement_timeout has no effect for seconds while a statement of several megabytes is parsed.

RunParser (src/sql/parser/parser.cc) makes one call of libpg_query, and RunBlocking cannot be interrupted.
--control sends 100 branches in place of 100,000.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from runtime_support import IS_CONTROL

BRANCHES = " ".join(f"WHEN id = {number} THEN {number}" for number in range(100 if IS_CONTROL else 100_000))

with open_group(15600, 1, ["memory_budget_mb=1024"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE accounts (id int PRIMARY KEY)")
    execute_sql(connection, "SET statement_timeout = '20ms'")
    start_time = time.monotonic()
    result = try_sql(connection, f"SELECT CASE {BRANCHES} END FROM accounts GROUP BY 1")
    duration_seconds = time.monotonic() - start_time
    check_equal(f"a statement with a timeout of 20 ms ends within 0.4 s (result={result}, duration_seconds={duration_seconds:.2f})",
                duration_seconds < 0.4, True)
exit_with_result()
