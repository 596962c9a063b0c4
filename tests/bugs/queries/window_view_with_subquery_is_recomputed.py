# flags: open long
"""A view with a window is computed again for each outer row if one of its outputs has a subquery.

Cause: ShouldCacheRuns refuses it, because the run cache discards the error of an output, after which a subquery cannot resume.
--control has a constant in place of the subquery.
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
        CREATE VIEW balances AS SELECT id, account, sum(amount) OVER (PARTITION BY account ORDER BY id) + {0 if IS_CONTROL else '(SELECT min(account) FROM entries)'} AS balance
            FROM entries;
        ANALYZE entries""")
    execute_checked(session, "SET statement_timeout = '12s'")
    start_time = time.monotonic()
    result = session.execute(QUERY)
    print(f"duration_seconds={time.monotonic() - start_time:.2f} result={result}")
report_failures([] if result.rows == [("5289",)] else [f"EXISTS on the view: expected=[('5289',)] actual={result}"])
