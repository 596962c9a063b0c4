# flags: long
"""One autocommit ALTER TABLE ... DROP COLUMN of an unused column makes concurrent transfer calls commit wrong balances.

Cause: a call resolves accounts%ROWTYPE when it starts, and takes no table lock for that. Its SELECT * then waits for the DDL and is planned
again with the new columns. AssignRow (src/sql/plpgsql/assignment.cc) stores them by position in the old fields, so account.balance gets
credit_limit. CheckTypeIsCurrent (src/sql/routines/embedded_query.cc) tests only the type of the selected field, so the 0A000 that
docs/sql-routines.md promises is not raised. A procedure that loops with COMMIT keeps the old fields for all its later transactions.

Failed calls are accepted. --control omits the DDL. --postgresql runs on PostgreSQL 15.
"""
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from routines_support import IS_CONTROL, executor, open_server

CLIENT_COUNT = 8
OPENING_BALANCE = 100_000
SCHEMA = f"""
DROP TABLE IF EXISTS accounts;
CREATE TABLE accounts (id int PRIMARY KEY, legacy_code bigint, balance bigint, credit_limit bigint);
INSERT INTO accounts SELECT id, 7, {OPENING_BALANCE}, 5000000 FROM generate_series(0, {2 * CLIENT_COUNT - 1}) AS id;
CREATE OR REPLACE PROCEDURE transfer(debit_id int, credit_id int, transfer_count int) LANGUAGE plpgsql AS $$
DECLARE account accounts%ROWTYPE;
BEGIN
    FOR transfer_number IN 1..transfer_count LOOP
        IF transfer_number > 1 THEN COMMIT; PERFORM pg_sleep(0.01); END IF;
        SELECT * INTO STRICT account FROM accounts WHERE id = debit_id FOR UPDATE;
        UPDATE accounts SET balance = account.balance - 1 WHERE id = debit_id;
        UPDATE accounts SET balance = balance + 1 WHERE id = credit_id;
    END LOOP;
END $$"""


def run_client(connection, client_index, transfer_count, stop_event):
    deadline = time.monotonic() + 30
    while not stop_event.is_set() and time.monotonic() < deadline:
        try_sql(connection, "CALL transfer(%s, %s, %s)", [2 * client_index, 2 * client_index + 1, transfer_count])


with open_server(17100, node_count=4) as connect:
    administrator = connect()
    for transfer_count in (1, 100):
        execute_sql(administrator, SCHEMA)
        stop_event = threading.Event()
        clients = [executor.submit(run_client, connect(), index, transfer_count, stop_event) for index in range(CLIENT_COUNT)]
        time.sleep(0.4)
        if not IS_CONTROL:
            execute_sql(administrator, "ALTER TABLE accounts DROP COLUMN legacy_code")
        time.sleep(0.2)
        stop_event.set()
        for client in clients:
            client.result()
        check_equal(f"total balance with transfer_count={transfer_count}",
                    int(execute_sql(administrator, "SELECT sum(balance) FROM accounts")[0][0]), 2 * CLIENT_COUNT * OPENING_BALANCE)
exit_with_result()
