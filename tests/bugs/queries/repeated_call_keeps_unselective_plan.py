# flags: long
"""A function that is called with equal arguments during one statement scans a large merchant at every call, and never changes its plan.

Each statement needs 0.1 to 1 s on release 0.4.0, and now exceeds 10 s. The query is a FOR loop, RETURN QUERY or FOR UPDATE, so it cannot
restart after its first row. With different arguments, the same happens to every call after the first 100,000 of the statement.

Promise: docs/plans.md (a routine's query with competing indexes is planned before it starts for a while after each long execution); an
ordinary statement must not become hundreds of times slower than in 0.4.0.
Cause: PlanningDecisions::RepeatOrStore (executor/planning_decisions.cc) repeats the decision for the cached plan, however much that
execution has read. It also does so for VOLATILE functions and for queries whose result does not depend on the order of the rows.
--control looks up a small merchant.
"""
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

MERCHANT = 1 if IS_CONTROL else 0
MATCHES = "id FROM payments WHERE merchant = $1 AND reference = $2"
LOOP = f"int LANGUAGE plpgsql AS $$ DECLARE payment record; BEGIN FOR payment IN SELECT {MATCHES} LOOP END LOOP; RETURN 1; END $$"
EQUAL_CALLS = f"SELECT count(*) FROM generate_series(1, 2000) g, find_payments({MERCHANT}, 2 + g % 2 * 2)"
CASES = {
    "for_loop": (LOOP, EQUAL_CALLS),
    "return_query": (f"SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT {MATCHES}; END $$", EQUAL_CALLS),
    "for_update": (f"int LANGUAGE plpgsql AS $$ BEGIN PERFORM {MATCHES} FOR UPDATE; RETURN 1; END $$", EQUAL_CALLS),
    "different_calls": (LOOP, f"""SELECT count(CASE WHEN g <= 101000 THEN find_payments(-g, g) ELSE find_payments({MERCHANT}, g - 101000) END)
                                  FROM generate_series(1, 103000) g"""),
}

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, """
        CREATE TABLE payments (id int PRIMARY KEY, merchant int, reference int, created int);
        CREATE INDEX ON payments (merchant, created); CREATE INDEX ON payments (reference);
        INSERT INTO payments SELECT g, CASE WHEN g % 2 = 0 THEN 0 ELSE g / 10 + 1 END, g, g FROM generate_series(1, 200000) g""")
    execute_checked(session, "SET statement_timeout = '10s'")
    failures = []
    for name, (definition, statement) in CASES.items():
        execute_checked(session, f"CREATE FUNCTION find_payments(int, int) RETURNS {definition}")
        execute_checked(session, "SELECT find_payments(5, 1)")
        start_time = time.monotonic()
        result = session.execute(statement)
        if result.sqlstate:
            failures.append(f"case={name} result={result} elapsed_seconds={time.monotonic() - start_time:.1f}")
        execute_checked(session, "DROP FUNCTION find_payments")
report_failures(failures)
