"""A referential action deletes or overwrites child rows that a committed transaction has assigned to another parent.

Session A moves the postings of account 1 to account 2. Session B deletes account 1, or changes its id, and its action waits for the first
posting. A commits and is acknowledged. B then deletes, nulls or repoints every posting but the first, although they reference account 2.

Cause: an action scans the child's index with ReadScope::kLatest. The index cursor keeps the entries of its opening, but
TableScan::ProduceIndexedRow (src/sql/executor/operators/table_scan.cc) reads each row's newest version and does not test that it still has the
entry's key. LockRows::LockLatestRow (lock_rows.cc) compares the locked row with that newest version, returns kUnchanged, and so skips the recheck.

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
        execute_sql(mover, "BEGIN; UPDATE postings SET account_id = 2 WHERE account_id = 1")
        remover.send_query(statement)
        time.sleep(0.3)
        execute_sql(mover, "COMMIT")
        result = remover.receive_result(20)
        actual, expected = execute_sql(mover, "SELECT id, account_id FROM postings ORDER BY id"), [(str(i), "2") for i in range(1, 6)]
        print(f"{'ok  ' if actual == expected else 'FAIL'} {action}: {result}; expected postings 1 to 5 with account_id=2, got {actual}")
        return actual == expected


with PostgresServer(24610) if "--postgresql" in sys.argv else TallyServer(24610) as server:
    dsn = server.create_database("tallydb") if "--postgresql" in sys.argv else server.dsn
    results = [run_case(dsn, *case) for case in CASES]
sys.exit(0 if all(results) else 1)
