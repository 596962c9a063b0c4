"""A view with a window is still computed again for each outer row if several partitions are large.

Promise: docs/plans.md (Run Cache stores a large partition when it is requested again).
Cause: RunCache measures a run by Execution::GetReadCost. After the adaptive lookup below it has changed to a hash table, a run has no read
cost, so it counts as short and is never stored.
--control requests one account, which is stored before the hash table exists.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE TABLE entries (id int PRIMARY KEY, account int, amount int);
        CREATE INDEX ON entries (account);
        INSERT INTO entries SELECT g, g % 20, g % 7 - 3 FROM generate_series(1, 200000) g;
        CREATE VIEW balances AS SELECT id, account, sum(amount) OVER (PARTITION BY account ORDER BY id) AS balance FROM entries;
        CREATE TABLE payments AS SELECT g AS id, {0 if IS_CONTROL else "g % 20"} AS account FROM generate_series(1, 20000) g;
        SET statement_timeout = '8s'""")
    result = session.execute("""SELECT count(*) FROM payments p
        WHERE EXISTS (SELECT FROM balances b WHERE b.account = p.account AND b.id = p.id AND b.balance < 0)""")
report_failures([f"{result=}"] if result.sqlstate else [])
