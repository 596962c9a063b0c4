# flags: long
"""Correlated subqueries with LIMIT, with OFFSET, or on a materialized WITH query are quadratic if one merchant has many rows.

Each query needs about 0.1 s on release 0.4.0, and now exceeds 10 s. They are the first match of a subquery in FROM, the test for a second row
(`EXISTS (... OFFSET 1)`), and the first row of a WITH query.

Promise: docs/plans.md (after many lookups, a correlated subquery changes to a hash table); an ordinary statement must not become
hundreds of times slower than in 0.4.0.
Cause: planner/row_order.cc. Below a LIMIT, StabilizeOrder removes the hash table and keeps the unselective index. Without a LIMIT node, as below
EXISTS or a WITH query, it adds a sort, which reads every match although the reader stops at the first or second row.
--control gives every merchant few rows.
"""
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

SUBQUERIES = [
    "(SELECT id FROM (SELECT * FROM entries e WHERE e.merchant = p.merchant AND e.reference = p.reference) matches LIMIT 1)",
    "EXISTS (SELECT FROM entries e WHERE e.merchant = p.merchant OFFSET 1)",
    "(WITH matches AS MATERIALIZED (SELECT * FROM entries e WHERE e.merchant = p.merchant) SELECT id FROM matches LIMIT 1)",
]

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE TABLE entries (id int PRIMARY KEY, merchant int, reference int, created int);
        INSERT INTO entries SELECT g, CASE WHEN g % 2 = 0 AND {not IS_CONTROL} THEN 0 ELSE g / 10 END, g / 2, g * 7919 % 100003
            FROM generate_series(1, 150000) g;
        CREATE INDEX ON entries (merchant, created);
        CREATE TABLE payments AS SELECT * FROM entries WHERE id % 21 = 0""")
    execute_checked(session, "SET statement_timeout = '10s'")
    failures = []
    for subquery in SUBQUERIES:
        start_time = time.monotonic()
        result = session.execute(f"SELECT count({subquery}) FROM payments p")
        summary = f"subquery={subquery!r} result={result} elapsed_seconds={time.monotonic() - start_time:.1f}"
        print(summary)
        if result.rows != [("7142",)]:
            failures.append(summary)
report_failures(failures)
