"""A referential action leaves a child row without its parent if the child's primary key changes while the action waits for another row.

Session A updates posting 1 and gives posting 2 the id 20. Session B deletes their account, or changes its id, and its action waits for
posting 1. After both have committed, posting 20 references account 1, which does not exist.

Cause: the action's index cursor still has the entry of id 2. With ReadScope::kLatest, TableScan::ProduceIndexedRow
(src/sql/executor/operators/table_scan.cc) skips an entry whose row is absent as "deleted", without the RequestQueryRestart that
LockRows::LockLatestRow makes for an absent row. The entry of id 20 is newer than the cursor.

--control omits the index on the foreign key. --postgresql runs the same schedule on PostgreSQL.
"""
import contextlib
import sys
import time

from servers import PostgresServer, Session, TallyServer

CASES = [("ON DELETE CASCADE", "DELETE FROM accounts WHERE id = 1"), ("ON DELETE SET NULL", "DELETE FROM accounts WHERE id = 1"),
         ("ON UPDATE CASCADE", "UPDATE accounts SET id = 3 WHERE id = 1")]


def execute_sql(session, statement):
    result = session.execute(statement)
    assert not result.sqlstate, f"{statement}: {result}"
    return result.rows


def run_case(dsn, action, statement):
    with contextlib.closing(Session(dsn)) as mover, contextlib.closing(Session(dsn)) as remover:
        execute_sql(mover, f"""DROP TABLE IF EXISTS postings, accounts; CREATE TABLE accounts (id int PRIMARY KEY);
            CREATE TABLE postings (id int PRIMARY KEY, account_id int REFERENCES accounts {action}, amount int);
            {"" if "--control" in sys.argv else "CREATE INDEX ON postings (account_id);"}
            INSERT INTO accounts VALUES (1), (2); INSERT INTO postings SELECT i, 1, 100 FROM generate_series(1, 5) i""")
        execute_sql(mover, "BEGIN; UPDATE postings SET amount = 50 WHERE id = 1; UPDATE postings SET id = 20 WHERE id = 2")
        remover.send_query(statement)
        time.sleep(0.3)
        execute_sql(mover, "COMMIT")
        result = remover.receive_result(20)
        orphans = execute_sql(mover, "SELECT id, account_id FROM postings WHERE account_id NOT IN (SELECT id FROM accounts)")
        print(f"{'FAIL' if orphans else 'ok  '} {action}: {result}; expected no posting without an account, got {orphans}")
        return not orphans


with PostgresServer(24610) if "--postgresql" in sys.argv else TallyServer(24610) as server:
    dsn = server.create_database("tallydb") if "--postgresql" in sys.argv else server.dsn
    results = [run_case(dsn, *case) for case in CASES]
sys.exit(0 if all(results) else 1)
