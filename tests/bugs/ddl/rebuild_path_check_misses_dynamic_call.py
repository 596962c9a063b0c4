"""A replacement in one tenant's schema corrupts another tenant's unique index instead of failing with 55000.

Cause: HasUnqualifiedCall (src/sql/ddl/stale_indexes.cc) removes the text between any two apostrophes. That
removes the statement of an EXECUTE, and the code after an escaped or dollar-quoted apostrophe.
--control uses a static call without a string literal.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

RANGE_CHECK = "code := add_fee($1); IF code < 0 THEN RAISE 'negative code'; END IF;"
BODIES = ["EXECUTE 'SELECT add_fee($1)' INTO code USING $1;",
          r"IF $1 < 0 THEN RAISE E'id can\'t be negative'; END IF;" + RANGE_CHECK,
          "IF $1 < 0 THEN RAISE $text$id can't be negative$text$; END IF;" + RANGE_CHECK]

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    for body in ["code := add_fee($1);"] if IS_CONTROL else BODIES:
        execute_checked(session, f"""DROP SCHEMA IF EXISTS tenant1, tenant2 CASCADE;
            CREATE SCHEMA tenant1; CREATE SCHEMA tenant2; SET search_path = tenant1;
            {format_function("tenant1.add_fee(int)", "$1")} {format_function("tenant2.add_fee(int)", "$1")}
            CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
                AS $$DECLARE code int; BEGIN {body} RETURN code; END$$;
            CREATE TABLE accounts AS SELECT 1 AS id; CREATE UNIQUE INDEX ON accounts (make_code(id))""")
        result = session.execute("SET search_path = tenant2;" + format_function("add_fee(int)", "$1 + 100"))
        assert result.sqlstate in ("", "55000"), f"body={body!r} result={result}"
        result = session.execute("SET search_path = tenant1; INSERT INTO accounts VALUES (1)")
        if result.sqlstate != "23505":
            failures.append(f"body={body!r} duplicate insert: expected=23505 actual={result}")
report_failures(failures)
