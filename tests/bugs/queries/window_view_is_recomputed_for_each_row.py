# flags: open
"""A query on a view with a window computes a large partition again for each outer row, and does not end in useful time.

The table has a house account with half of its rows. PostgreSQL and release 0.3.0 need 0.3 s.
The time now grows with the product of the outer rows and the partition's size: several minutes here.

Promise: S58 (nothing needs tuning).
Cause: analyzer/properties.cc, CanPushCondition now pushes a correlated or join condition below a window. In
planner/join_planner.cc, CanAdapt accepts only a table, so a reopened subquery never changes to a stored result, and nothing
keeps its rows for a repeated key. ConsiderHashingCorrelatedInput compares the costs for one outer row.
--control adds OFFSET 0 to the view, which prevents the pushdown.
"""
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

QUERY = """SELECT count(*) FROM entries e WHERE e.id > 180000
           AND EXISTS (SELECT FROM balances b WHERE b.account = e.account AND b.id = e.id AND b.balance < 0)"""

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE TABLE entries (id int PRIMARY KEY, account int, amount int);
        CREATE INDEX ON entries (account);
        INSERT INTO entries SELECT g, CASE WHEN g % 2 = 0 THEN 0 ELSE g / 20 END, g % 7 - 3 FROM generate_series(1, 200000) g;
        CREATE VIEW balances AS SELECT id, account, sum(amount) OVER (PARTITION BY account ORDER BY id) AS balance
            FROM entries {'OFFSET 0' if IS_CONTROL else ''};
        ANALYZE entries""")
    execute_checked(session, "SET statement_timeout = '12s'")
    start_time = time.monotonic()
    result = session.execute(QUERY)
    print(f"duration_seconds={time.monotonic() - start_time:.2f} result={result}")
report_failures([] if result.rows == [("5289",)] else [f"EXISTS on the view: expected=[('5289',)] actual={result}"])
