# flags: open long
"""Of three writers of a deferrable key, one gets 23505 where PostgreSQL gives 40P01, which clients retry.

Trigger: the first writer rolls back, and the third writes and commits before the second has run its check.
Cause: only the first writer holds the lock of the key (LockDeferrableKey), so the third finds it free.
In PostgreSQL the second and the third wait for each other. The key stays unique in both.

--control omits the first writer. --postgresql runs on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL, open_server, start_statement

with open_server(21000, node_count=1) as connect:
    first, second, third = (connect() for _ in range(3))
    execute_sql(first, "CREATE TABLE fees (id int, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
    execute_sql(first, "BEGIN" if IS_CONTROL else "BEGIN; INSERT INTO fees VALUES (1, 1)")
    execute_sql(second, "BEGIN; INSERT INTO fees VALUES (2, 1)")
    execute_sql(first, "ROLLBACK")
    insertion = start_statement(third, "INSERT INTO fees VALUES (3, 1)", delay_seconds=0.5)
    results = {try_sql(second, "COMMIT"), insertion.result()}
    check_equal("errors", results & {"23505", "40P01"}, {"23505" if IS_CONTROL else "40P01"})
    assert execute_sql(first, "SELECT count(*) FROM fees") == [(1,)]
exit_with_result()
