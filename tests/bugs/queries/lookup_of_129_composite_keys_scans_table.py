# flags: long
"""`WHERE (account, number) IN (...)` with more than 128 primary keys reads the whole table, and compares each row with each key.

SQLAlchemy's selectinload sends 500 keys in this form. Such a lookup takes milliseconds with 128 keys, and over
10 s for each million rows with 500. An OR of more than 128 conditions on indexed columns has the same plan.

Promise: S59, an OR of indexed conditions scans the indexes. plans.md and limits.md state no limit.

Cause: above kMaximumScanUnionSize (src/sql/planner/scan_choice.cc), the planner falls back to a table scan with a filter.

--control looks up the same keys in four statements.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

KEY_COUNT = 500
batch_size = 125 if "--control" in sys.argv else KEY_COUNT

with open_group(17400, 1, ["memory_budget_mb=1000"]) as group:
    connection = group.connect()
    execute_sql(connection, """CREATE TABLE postings (account bigint, number int, amount bigint, PRIMARY KEY (account, number));
                               INSERT INTO postings SELECT i / 4, i % 4, i FROM generate_series(0, 1499999) i""")
    execute_sql(connection, "SET statement_timeout = '5s'")
    keys = [(index * 700, index % 4) for index in range(KEY_COUNT)]
    for offset in range(0, KEY_COUNT, batch_size):
        check_equal(f"row count of {batch_size} keys within 5 s",
                    try_sql(connection, "SELECT count(amount) FROM postings WHERE (account, number) IN %s", [tuple(keys[offset:offset + batch_size])]),
                    [(batch_size,)])
exit_with_result()
