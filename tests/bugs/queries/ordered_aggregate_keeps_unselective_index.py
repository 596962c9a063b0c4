# flags: long
"""EXISTS on a ranked view, or a correlated count with a FILTER, is quadratic if an index covers only an unselective part of its key.

One merchant has half of the entries, and the only index is (merchant, created). Release 0.4.0 needs 0.3 s for each statement,
and PostgreSQL 15 needs 0.1 s for the first. Correlated subqueries with max of a numeric
beside another aggregate, or with json_agg(id ORDER BY id), have the same regression.

Promise: docs/plans.md (a join changes to a hash table after many lookups; it names only windows, LIMIT and array_agg as exceptions).
Cause: planner/row_order.cc, StabilizeOrder keeps only the index scan as soon as that has one equality, however many rows match it.
DependsOnInputOrder (analyzer/properties.cc) is also true for every stable input, and for an ORDER BY with a unique key.
--control omits the index.
"""
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

QUERIES = [
    """SELECT count(*) FROM payments p WHERE EXISTS (
           SELECT FROM (SELECT *, row_number() OVER (PARTITION BY merchant, reference ORDER BY id) AS rank FROM entries) e
           WHERE e.merchant = p.merchant AND e.reference = p.reference AND rank = 1)""",
    """SELECT count((SELECT count(*) FILTER (WHERE created > now()) FROM entries e
                     WHERE e.merchant = p.merchant AND e.reference = p.reference)) FROM payments p""",
]

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE TABLE entries (id int PRIMARY KEY, merchant int, reference int, created timestamp);
        INSERT INTO entries SELECT g, CASE WHEN g % 2 = 0 THEN 0 ELSE g / 10 END, g / 2, timestamp '2024-01-01' + g * interval '1 s'
            FROM generate_series(1, 100000) g;
        {"" if IS_CONTROL else "CREATE INDEX ON entries (merchant, created);"}
        CREATE TABLE payments AS SELECT * FROM entries WHERE id % 21 = 0""")
    execute_checked(session, "SET statement_timeout = '10s'")
    failures = []
    for query_index, query in enumerate(QUERIES):
        start_time = time.monotonic()
        result = session.execute(query)
        print(f"query_index={query_index} elapsed_seconds={time.monotonic() - start_time:.1f}")
        if result.rows != [("4761",)]:
            failures.append(f"query_index={query_index} result={result} elapsed_seconds={time.monotonic() - start_time:.1f}")
report_failures(failures)
