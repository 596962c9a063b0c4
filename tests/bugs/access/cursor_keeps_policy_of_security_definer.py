"""A cursor returns the rows of another role if one of its fetches ran in a SECURITY DEFINER function.

The policy is `owner = current_user`. A function of bob opens a cursor, reads its first row and returns it. The next FETCH by alice
returns bob's rows. Conversely, a function of bob that fetches from alice's cursor gets alice's rows. `upper(current_user)`,
`statement_timestamp()` and `to_regclass` in an expression also keep the value of an earlier FETCH. Release 0.4.0 and PostgreSQL 15 pass.

Promises: S30 (policies work as in PostgreSQL), S1.
Cause: StatementExecution::State::FetchRow (executor/statement_execution.cc) now invalidates setting_cache_indexes only if settings_version
differs. SECURITY DEFINER changes the current role without a change of SessionSettings, and so do the statement's time and the catalog.
--control changes a setting before each FETCH.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

CASES = [
    ("definer_opens", ["SELECT open_as_bob()"], "FETCH 1 payment_cursor", [("alice",)]),
    ("definer_fetches", ["DECLARE payment_cursor CURSOR FOR SELECT owner FROM payments", "FETCH 1 payment_cursor"],
     "SELECT fetch_as_bob()", [("bob",)]),
    ("statement_time", ["DECLARE payment_cursor CURSOR FOR SELECT statement_timestamp() > now() + interval '1 s' FROM payments",
                        "FETCH 1 payment_cursor", "SELECT pg_sleep(1.1)"], "FETCH 1 payment_cursor", [("t",)]),
    ("catalog", ["DECLARE payment_cursor CURSOR FOR SELECT to_regclass('refunds')::text FROM payments",
                 "FETCH 1 payment_cursor", "CREATE TABLE refunds (id int)"], "FETCH 1 payment_cursor", [("refunds",)]),
]

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, """
        CREATE TABLE payments (id int PRIMARY KEY, owner text);
        INSERT INTO payments SELECT g, (ARRAY['alice', 'bob'])[g % 2 + 1] FROM generate_series(1, 100) g;
        CREATE ROLE alice; CREATE ROLE bob; GRANT SELECT ON payments TO alice, bob; GRANT CREATE ON SCHEMA public TO alice;
        CREATE POLICY own_rows ON payments USING (owner = current_user);
        ALTER TABLE payments ENABLE ROW LEVEL SECURITY;
        CREATE FUNCTION open_as_bob() RETURNS refcursor SECURITY DEFINER LANGUAGE plpgsql AS $$
            DECLARE result refcursor := 'payment_cursor'; first_owner text;
            BEGIN OPEN result FOR SELECT owner FROM payments; FETCH result INTO first_owner; RETURN result; END $$;
        CREATE FUNCTION fetch_as_bob() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS $$
            DECLARE source refcursor := 'payment_cursor'; next_owner text; BEGIN FETCH source INTO next_owner; RETURN next_owner; END $$;
        ALTER FUNCTION open_as_bob OWNER TO bob; ALTER FUNCTION fetch_as_bob OWNER TO bob;
        SET ROLE alice""")
    failures = []
    for name, statements, checked_statement, expected_rows in CASES:
        for statement in ["BEGIN", *statements, *["SET LOCAL app.marker = 1"] * IS_CONTROL]:
            execute_checked(session, statement)
        rows = execute_checked(session, checked_statement)
        if rows != expected_rows:
            failures.append(f"case={name} expected={expected_rows} actual={rows}")
        execute_checked(session, "ROLLBACK")
report_failures(failures)
