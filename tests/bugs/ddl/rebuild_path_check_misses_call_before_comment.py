"""A replacement in one tenant's schema corrupts another tenant's unique index instead of failing with 55000.

Cause: HasUnqualifiedCall (src/sql/ddl/stale_indexes.cc) keeps the comments of a body that has the text "execute", a
backslash or a dollar quote, and then misses a call with a comment before its arguments. It also takes an apostrophe
in a quoted identifier or nested comment for the start of a literal. --control has the comment without "execute".
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

RANGE_CHECK = "code := add_fee($1); IF code < 0 THEN RAISE 'negative code'; END IF;"
BODIES = ["code := add_fee /* executed for each row */ ($1);",
          """SELECT 1 AS "owner's code" INTO code;""" + RANGE_CHECK,
          "/* Disabled: /* rounding */ it's slow. */" + RANGE_CHECK]

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    for body in ["code := add_fee /* called for each row */ ($1);"] if IS_CONTROL else BODIES:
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
