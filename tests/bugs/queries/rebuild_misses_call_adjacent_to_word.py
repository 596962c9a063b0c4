"""A unique index admits a duplicate after the replacement of a function that its function calls dynamically.

Cause: CanCallRoutine and CanLiteralCallFunction (src/sql/ddl/stale_indexes.cc) miss a name that directly follows
a format specifier or a numeric escape sequence, and a quoted name that directly follows a keyword.
--control puts a space before the name.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

STATEMENTS = ["format('SELECT %sadd_fee($1)', '')", r"E'SELECT\x20add_fee($1)'", """'SELECT"add_fee"($1)'"""]

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    for statement in ["'SELECT add_fee($1)'"] if IS_CONTROL else STATEMENTS:
        execute_checked(session, f"""DROP SCHEMA IF EXISTS tenant1, tenant2 CASCADE;
            CREATE SCHEMA tenant1; CREATE SCHEMA tenant2; SET search_path = tenant1;
            {format_function("tenant1.add_fee(int)", "$1")} {format_function("tenant2.add_fee(int)", "$1")}
            CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
                AS $$DECLARE code int; BEGIN EXECUTE {statement} INTO code USING $1; RETURN code; END$$;
            CREATE TABLE accounts AS SELECT 1 AS id; CREATE UNIQUE INDEX ON accounts (make_code(id))""")
        for schema, accepted_states in [("tenant2", ("", "55000")), ("tenant1", ("",))]:
            result = session.execute(f"SET search_path = {schema};" + format_function("add_fee(int)", "$1 + 100"))
            assert result.sqlstate in accepted_states, f"statement={statement!r} schema={schema} result={result}"
            result = session.execute("SET search_path = tenant1; INSERT INTO accounts VALUES (1)")
            if result.sqlstate != "23505":
                failures.append(f"statement={statement!r} schema={schema} duplicate: expected=23505 actual={result}")
                break
report_failures(failures)
