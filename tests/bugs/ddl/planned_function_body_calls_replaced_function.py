"""A statement computes a value that neither the old nor the new definitions of two SQL functions give.

Trigger: while a statement or cursor is open, one transaction moves a factor from a function into the
function that it calls, or removes that call and drops the callee. Both keep the result unchanged.
Cause: Invoke (src/sql/routines/invocation.cc) keeps the planned body of the outer function, but resolves
its calls in the newest catalog. Release 0.2.0 passes. --control omits the migration.
"""
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer


def define_function(name, expression):
    return (f"CREATE OR REPLACE FUNCTION {name}(int) RETURNS int IMMUTABLE LANGUAGE sql"
            f" AS 'SELECT {expression}';")


DEFINITIONS = define_function("scale_amount", "$1") + define_function("compute_fee", "scale_amount($1) * 100")
MIGRATIONS = {
    "moved_factor": (define_function("scale_amount", "$1 * 100")
                     + define_function("compute_fee", "scale_amount($1)")),
    "dropped_callee": define_function("compute_fee", "$1 * 100") + "DROP FUNCTION scale_amount",
}
EXPECTED_ROWS = [("100",), ("200",), ("300",)]

failures = []
with TallyServer(24640) as server:
    client, migrator = Session(server.dsn), Session(server.dsn)
    execute_checked(migrator, """CREATE TABLE fees (amount int);
        CREATE FUNCTION lock_account(id int) RETURNS int LANGUAGE plpgsql AS
        'BEGIN PERFORM pg_advisory_xact_lock(id); PERFORM FROM fees; RETURN id; END'""")
    for name, migration in MIGRATIONS.items():
        execute_checked(migrator, DEFINITIONS)
        rows = execute_checked(client, """BEGIN;
            DECLARE amounts CURSOR FOR SELECT compute_fee(n) FROM generate_series(1, 3) n; FETCH amounts""")
        if not IS_CONTROL:
            execute_checked(migrator, migration)
        result = client.execute("FETCH ALL amounts")
        execute_checked(client, "ROLLBACK")
        if rows + result.rows != EXPECTED_ROWS:
            failures.append(f"{name}, cursor: expected={EXPECTED_ROWS} actual={rows}, then {result}")

        execute_checked(migrator, DEFINITIONS + "SELECT pg_advisory_lock(2)")
        client.send_query("INSERT INTO fees SELECT compute_fee(lock_account(n))"
                          " FROM generate_series(1, 3) n RETURNING amount")
        assert wait_until(lambda: is_blocked(migrator, client))
        if not IS_CONTROL:
            execute_checked(migrator, migration)
        execute_checked(migrator, "SELECT pg_advisory_unlock(2)")
        if (result := client.receive_result(30)).rows != EXPECTED_ROWS:
            failures.append(f"{name}, INSERT: expected={EXPECTED_ROWS} actual={result}")
report_failures(failures)
