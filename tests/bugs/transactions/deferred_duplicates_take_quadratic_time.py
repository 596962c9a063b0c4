# flags: long
"""COMMIT after a temporary duplicate of a deferred unique key must not take quadratic time.

Promise: PostgreSQL's behavior of DEFERRABLE. 20,000 rows take 33 s, and 0.2 s in PostgreSQL 15. Cause:
each row has an event for the same key, and each CheckDeferrableKey scans all the deleted entries of that
key in the write set.

--control uses distinct temporary keys. --postgresql runs on PostgreSQL 15.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result
from transactions_support import IS_CONTROL, open_server

with open_server(21000, node_count=1) as connect:
    connection = connect()
    execute_sql(connection,
                "CREATE TABLE items (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
    execute_sql(connection, f"BEGIN; INSERT INTO items SELECT id, {'-id' if IS_CONTROL else 0} "
                            "FROM generate_series(1, 12000) id; UPDATE items SET rank = id")
    start_time = time.monotonic()
    execute_sql(connection, "COMMIT")
    duration_seconds = time.monotonic() - start_time
    check_equal(f"COMMIT with duration_seconds={duration_seconds:.2f} is below 2 s",
                duration_seconds < 2, True)
exit_with_result()
