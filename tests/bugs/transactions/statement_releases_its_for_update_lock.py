"""A statement releases the FOR UPDATE lock of its own subquery before the transaction ends. READ COMMITTED, default settings.

1. MERGE gives a card a number from a counter row, which a subquery locks FOR UPDATE; the next statement increments the counter. An open
   transaction has inserted a charge of that card, so the MERGE waits. It loses the counter's lock, and a second session draws the same
   number.
2. A WITH query locks a row FOR UPDATE beside an escrow update, whose row is concurrently renumbered and deleted. Another session then
   gets that lock with NOWAIT.

Cause: StatementScope::UndoLastRowLock and UpgradeOrUndoLastRowLock (src/transaction/statement_writes.cc) release the newest lock of the
statement, whichever key it has. WriteMatchedRow::WriteNextRow (src/sql/executor/writes/modify.cc) calls the latter after ComputeNewRow has run
the subquery, whose cached result is then reused without a lock. ReserveRow calls the former although LockAndFollowRow has locked nothing.

--control omits the open charge and the renumbering. --postgresql runs the schedules on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from constraints_support import ESCROW_CLAUSE, IS_CONTROL, open_server, start_statement


def make_assignment(card_id):
    return f"""MERGE INTO cards USING (VALUES ({card_id})) source (id) ON cards.id = source.id
                 WHEN MATCHED THEN UPDATE SET number = (SELECT next_number FROM counters WHERE id = 1 FOR UPDATE);
               UPDATE counters SET next_number = next_number + 1 WHERE id = 1"""


with open_server() as server:
    first, second, holder = server.connect(), server.connect(), server.connect()
    execute_sql(first, f"""
        CREATE TABLE counters (id int PRIMARY KEY, next_number int); INSERT INTO counters VALUES (1, 100);
        CREATE TABLE cards (id int PRIMARY KEY, issuer text, number int, UNIQUE (issuer, number)); INSERT INTO cards VALUES (1, 'a'), (2, 'b');
        CREATE TABLE charges (card_id int REFERENCES cards);
        CREATE TABLE accounts (id int PRIMARY KEY, balance int) {ESCROW_CLAUSE}; INSERT INTO accounts VALUES (1, 0)""")

    execute_sql(holder, "BEGIN" if IS_CONTROL else "BEGIN; INSERT INTO charges VALUES (1)")
    assignments = [start_statement(connection, make_assignment(card_id), 0.5) for card_id, connection in ((1, first), (2, second))]
    execute_sql(holder, "COMMIT")
    check_equal("row counts and card numbers", ([assignment.result() for assignment in assignments],
                                                execute_sql(holder, "SELECT number FROM cards ORDER BY 1")), ([1, 1], [(100,), (101,)]))

    execute_sql(holder, "BEGIN; SELECT 1 FROM counters FOR UPDATE")
    credit = start_statement(first, """BEGIN; WITH credit AS (UPDATE accounts SET balance = balance + 1 WHERE id = 1)
                                       SELECT id FROM counters WHERE id = 1 FOR UPDATE""", 0.5)
    execute_sql(holder, ("" if IS_CONTROL else "UPDATE accounts SET id = 2; ") + "DELETE FROM accounts; COMMIT")
    check_equal("the locked row, and another session's NOWAIT", (credit.result(), try_sql(second, "SELECT id FROM counters FOR UPDATE NOWAIT")),
                ([(1,)], "55P03"))
exit_with_result()
