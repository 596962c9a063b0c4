"""A migration that preserves a function's results leaves its unique index with only NULL keys.

Trigger: the indexed function has "WHEN others THEN RETURN NULL". A migration recreates its callee and then
grants access, or moves the callee or adds a type outside the index's path.
Cause: RebuildStaleIndex (src/sql/ddl/stale_indexes.cc) rebuilds in an intermediate state. The handler catches
42501, 42883 or 42704, so needs_rebuild is not set, and no later statement rebuilds the index.
--control runs REINDEX after each migration. Release 0.2.0 passes without it.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

CALLEE = "CREATE FUNCTION library.parse_id(text) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1::int'"
CALLER = """CREATE OR REPLACE FUNCTION ledger.try_parse_id(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
    'BEGIN RETURN {}; EXCEPTION WHEN others THEN RETURN NULL; END'"""
LIBRARY = f"CREATE SCHEMA library; {CALLEE}; GRANT USAGE ON SCHEMA library TO application"
MIGRATIONS = {
    "GRANT USAGE": ("library.parse_id($1)", f"DROP SCHEMA library CASCADE; {LIBRARY}"),
    "SET SCHEMA": ("parse_id($1)", """SET search_path = ledger, library, common;
        ALTER FUNCTION parse_id SET SCHEMA common"""),
    "new domain": ("$1::int", """SET search_path = ledger, library, common;
        CREATE DOMAIN common.payment_id AS int;""" + CALLER.format("$1::payment_id")),
    "GRANT EXECUTE": ("library.parse_id($1)", f"""
        ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
        DROP FUNCTION parse_id; {CALLEE}; GRANT EXECUTE ON FUNCTION parse_id TO application"""),
}

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, "CREATE ROLE application")
    for name, (expression, migration) in MIGRATIONS.items():
        execute_checked(session, f"""
            DROP SCHEMA IF EXISTS ledger, library, common CASCADE; SET search_path = ledger, library;
            CREATE SCHEMA ledger AUTHORIZATION application; CREATE SCHEMA common AUTHORIZATION application;
            {LIBRARY}; SET ROLE application; {CALLER.format(expression)};
            CREATE TABLE payments (reference text); CREATE UNIQUE INDEX ON payments (try_parse_id(reference));
            INSERT INTO payments VALUES ('1'); RESET ROLE""")
        session.execute(migration)  # A refusal is also safe.
        if IS_CONTROL:
            execute_checked(session, "REINDEX TABLE payments")
        rows = execute_checked(session, "SELECT * FROM payments WHERE try_parse_id(reference) = 1")
        duplicate = session.execute("INSERT INTO payments VALUES ('1')")
        if rows != [("1",)] or duplicate.sqlstate not in ("23505", "55000"):
            failures.append(f"{name}: expected one row and 23505, actual rows={rows} duplicate={duplicate}")
report_failures(failures)
