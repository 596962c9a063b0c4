"""After a lock wait, a query returns the new balance with a function's result for the old one.

Cause: the recheck keeps the row of every function, but PostgreSQL inlines a set-returning SQL function
and computes it again. 40001 is accepted if the argument has changed. --control changes another column.
"""
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

ITEMS = ["get_available(balance) funds", "LATERAL (SELECT * FROM get_available(balance)) funds"]
ASSIGNMENTS = ["version = version + 1"] + ([] if IS_CONTROL else ["balance = 15"])

failures = []
with TallyServer(24640) as server:
    reader, writer = Session(server.dsn), Session(server.dsn)
    execute_checked(writer, """CREATE TABLE accounts AS SELECT 100 AS balance, 0 AS version;
        CREATE FUNCTION get_available(balance int) RETURNS TABLE (available int) STABLE LANGUAGE sql
            AS 'SELECT balance - 10'""")
    for item in ITEMS:
        for assignment in ASSIGNMENTS:
            execute_checked(writer, "UPDATE accounts SET balance = 100")
            execute_checked(writer, f"BEGIN; UPDATE accounts SET {assignment}")
            reader.send_query(f"SELECT balance - available FROM accounts, {item} FOR UPDATE OF accounts")
            assert wait_until(lambda: is_blocked(writer, reader)), "reader is not blocked on the row"
            execute_checked(writer, "COMMIT")
            result = reader.receive_result(20)
            is_refused = result.sqlstate == "40001" and assignment.startswith("balance")
            if not is_refused and result.rows != [("10",)]:
                failures.append(f"item={item!r} assignment={assignment!r}: expected=10 actual={result}")
report_failures(failures)
