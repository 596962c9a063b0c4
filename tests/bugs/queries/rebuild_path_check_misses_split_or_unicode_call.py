"""A replacement in one tenant's schema corrupts another tenant's unique index instead of failing with 55000.

Cause: HasUnqualifiedCall (src/sql/ddl/stale_indexes.cc) ignores tokens with the prefix U&, and requires the name
and the parenthesis of a dynamic call in one literal, without an adjacent escape sequence.
--control uses a static call without a string literal.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

STATEMENTS = ["'SELECT add_fee' || '($1)'", "$text$SELECT add_fee$text$ || '($1)'",
              "format('SELECT add_fee%s', '($1)')", "U&'SELECT add_fee($1)'", r"E'SELECT\nadd_fee\n($1)'"]
BODIES = ['code := U&"add_fee"($1);', """code := U&"add_fee" UESCAPE '!' ($1);""",
          *(f"EXECUTE {statement} INTO code USING $1;" for statement in STATEMENTS)]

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
        # The replacement in tenant1 must rebuild the index.
        for schema, accepted_states in [("tenant2", ("", "55000")), ("tenant1", ("",))]:
            result = session.execute(f"SET search_path = {schema};" + format_function("add_fee(int)", "$1 + 100"))
            assert result.sqlstate in accepted_states, f"body={body!r} schema={schema} result={result}"
            result = session.execute("SET search_path = tenant1; INSERT INTO accounts VALUES (1)")
            if result.sqlstate != "23505":
                failures.append(f"body={body!r} schema={schema} duplicate insert: expected=23505 actual={result}")
                break
report_failures(failures)
