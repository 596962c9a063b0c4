# flags: long
"""A correlated array_agg or ARRAY subquery with an indexed range and an unindexed equality reads the whole table, and is quadratic.

It lists the entries of a payment's currency within five seconds of that payment. For 3,000 payments, release 0.4.0 needs 0.1 s and
PostgreSQL 0.02 s. Now each payment reads a third of the entries. For one payment, the statement hashes the whole table (300 ms
for 500,000 rows, against 1 ms).

Promise: docs/plans.md (a correlated subquery on an indexed column looks up each row).
Cause: planner/row_order.cc, PrefersHashTable takes every index scan without equalities for one that can read most of its table,
even with two correlated bounds. StabilizeOrder then removes the index scan, and keeps a hash table on `currency` alone.
--control uses count(id), which does not depend on the row order.
"""
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, """
        CREATE TABLE entries (id int PRIMARY KEY, currency text, created timestamp);
        INSERT INTO entries SELECT g, (ARRAY['EUR', 'USD', 'GBP'])[g % 3 + 1], timestamp '2024-01-01' + g * interval '1 s'
            FROM generate_series(1, 300000) g;
        CREATE INDEX ON entries (created);
        CREATE TABLE payments AS SELECT * FROM entries WHERE id % 20 = 0 AND id <= 60000""")
    execute_checked(session, "SET statement_timeout = '10s'")
    start_time = time.monotonic()
    result = session.execute(f"""
        SELECT count((SELECT {"count" if IS_CONTROL else "array_agg"}(e.id) FROM entries e WHERE e.currency = p.currency
                      AND e.created BETWEEN p.created - interval '5 s' AND p.created + interval '5 s')) FROM payments p""")
    summary = f"result={result} elapsed_seconds={time.monotonic() - start_time:.1f}"
    print(summary)
report_failures([] if result.rows == [("3000",)] else [summary])
