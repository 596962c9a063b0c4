# flags: long
"""A policy `tenant = get_tenant()` on an indexed column now calls its STABLE function for each row, and no longer once for each scan.

That happens in any statement with a volatile call, such as gen_random_uuid() or a sequence, in every FOR loop, and at every FETCH.
With a function that needs 1 ms, such statements over 20,000 rows need under 0.1 s on release 0.4.0 and on PostgreSQL 15, and now
exceed 10 s. No setting changes.

Promise: S30 (policies work as in PostgreSQL); an ordinary statement must not become hundreds of times slower than in 0.4.0.
Cause: planner/source_planner.cc, RepeatStablePolicies repeats the index condition as a filter. CanCacheForExecution refuses its
cache if the statement calls any volatile function. ActiveStatement::Resume and plpgsql/loops.cc call RefreshSettings, which
invalidates the cache, whether or not a setting has changed.
--control disables row security, and puts the same condition into the statements.
"""
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

PAYMENTS = "payments WHERE tenant = get_tenant()" if IS_CONTROL else "payments"
STATEMENTS = [
    f"INSERT INTO payouts SELECT gen_random_uuid(), id FROM {PAYMENTS}",
    f"DO $$ DECLARE payment record; BEGIN FOR payment IN SELECT * FROM {PAYMENTS} LOOP NULL; END LOOP; END $$",
]

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE TABLE members (email text PRIMARY KEY, tenant int);
        INSERT INTO members SELECT 'user' || g, g % 4 FROM generate_series(1, 4000) g;
        CREATE FUNCTION get_tenant() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
            RETURN (SELECT tenant FROM members WHERE lower(email) = current_setting('app.email')); END $$;
        CREATE TABLE payments (tenant int, id int, PRIMARY KEY (tenant, id));
        INSERT INTO payments SELECT g % 4, g FROM generate_series(1, 80000) g;
        CREATE TABLE payouts (id uuid, payment_id int);
        CREATE ROLE application; GRANT ALL ON members, payments, payouts TO application;
        CREATE POLICY own_tenant ON payments USING (tenant = get_tenant());
        ALTER TABLE payments {"DISABLE" if IS_CONTROL else "ENABLE"} ROW LEVEL SECURITY""")
    execute_checked(session, "SET statement_timeout = '10s'; SET app.email = 'user1'; SET ROLE application")
    failures = []
    for statement in STATEMENTS:
        start_time = time.monotonic()
        result = session.execute(statement)
        if result.sqlstate:
            failures.append(f"statement={statement!r} result={result} elapsed_seconds={time.monotonic() - start_time:.1f}")
report_failures(failures)
