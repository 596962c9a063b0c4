# flags: long
"""A FOR loop over a table with the policy `tenant = get_tenant()` calls that function for each row if its body calls a function with a SET clause.

`SECURITY DEFINER SET search_path` is the usual form of a privileged function. It restores its setting, so no setting differs between
two rows. With a policy function that needs 1 ms, a loop over 40,000 rows needs 0.1 s on release 0.4.0, and now exceeds 10 s.

Promise: S30 (policies work as in PostgreSQL); an ordinary statement must not become hundreds of times slower than in 0.4.0.
Cause: SessionContext::ApplyChangedSettings increments settings_version on entering and on leaving the function. FetchRow
(executor/statement_execution.cc) compares only versions, sets has_changed_settings for the rest of the execution, and invalidates the
cached result of the policy at each row.
--control omits the SET clause.
"""
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE TABLE members (email text PRIMARY KEY, tenant int);
        INSERT INTO members SELECT 'user' || g, g % 4 FROM generate_series(1, 4000) g;
        CREATE FUNCTION get_tenant() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
            RETURN (SELECT tenant FROM members WHERE lower(email) = current_setting('app.email')); END $$;
        CREATE FUNCTION compute_fee(amount int) RETURNS int {"" if IS_CONTROL else "SET search_path = public, pg_temp"}
            LANGUAGE plpgsql AS $$ BEGIN RETURN amount / 100; END $$;
        CREATE TABLE payments (tenant int, id int, PRIMARY KEY (tenant, id));
        INSERT INTO payments SELECT g % 4, g FROM generate_series(1, 160000) g;
        CREATE ROLE application; GRANT ALL ON members, payments TO application;
        CREATE POLICY own_tenant ON payments USING (tenant = get_tenant());
        ALTER TABLE payments ENABLE ROW LEVEL SECURITY""")
    execute_checked(session, "SET statement_timeout = '10s'; SET app.email = 'user1'; SET ROLE application")
    start_time = time.monotonic()
    result = session.execute("DO $$ DECLARE payment record; BEGIN FOR payment IN SELECT * FROM payments LOOP PERFORM compute_fee(payment.id); END LOOP; END $$")
    summary = f"result={result} elapsed_seconds={time.monotonic() - start_time:.1f}"
report_failures([summary] if result.sqlstate else [])
