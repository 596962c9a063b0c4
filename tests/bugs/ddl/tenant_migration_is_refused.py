"""A migration that replaces a helper in each tenant's schema fails with 55000. Release 0.2.0 passes.

Cause: CheckPathHasTableCallees (src/sql/ddl/stale_indexes.cc) refuses the rebuild of the other tenant's
index. HasUnqualifiedCall also matches comments and string literals, so qualified calls are refused too.
--control gives the indexed function a SET search_path clause.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

SCHEMAS = ("tenant1", "tenant2")
BODIES_BY_CASE = {
    "unqualified call": "RETURN add_fee($1);",
    "comment": "/* See add_fee(). */ RETURN {schema}.add_fee($1);",
    "string literal": "IF $1 < 0 THEN RAISE 'add_fee(%) failed', $1; END IF; RETURN {schema}.add_fee($1);",
}

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    for name, body in BODIES_BY_CASE.items():
        for schema in SCHEMAS:
            execute_checked(session, f"""DROP SCHEMA IF EXISTS {schema} CASCADE; CREATE SCHEMA {schema};
                SET search_path = {schema}; {format_function("add_fee(int)", "$1")}
                CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
                    {f"SET search_path = {schema}" if IS_CONTROL else ""}
                    AS $$BEGIN {body.format(schema=schema)} END$$;
                CREATE TABLE accounts AS SELECT 1 AS id; CREATE UNIQUE INDEX ON accounts (make_code(id))""")
        replacement = format_function("add_fee(int)", "$1 + 100")
        result = session.execute("".join(f"SET search_path = {schema}; {replacement}" for schema in SCHEMAS))
        if result.sqlstate:
            failures.append(f"case={name!r} migration: expected success, actual={result}")
        for schema in SCHEMAS:
            result = session.execute(f"SET search_path = {schema}; INSERT INTO accounts VALUES (1)")
            if result.sqlstate != "23505":
                failures.append(f"case={name!r} schema={schema} duplicate: expected=23505 actual={result}")
report_failures(failures)
