"""Replacing a callee rebuilds no index if the caller selects the callee's schema at run time.

The callee's name is literal in the body. Cause: CalleeFinder::VisitRoutine (src/sql/ddl/index_callees.cc)
searches only the index's path for a name whose qualifier is a placeholder or missing.
--control adds library to search_path. Release 0.2.0 passes without it.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

QUERY_EXPRESSIONS = [
    "format('SELECT %I.add_offset($1)', 'library')",
    "'SELECT ' || quote_ident('library') || '.add_offset($1)'",
]
failures = []
with TallyServer(24640) as server:
    for expression in QUERY_EXPRESSIONS:
        session = Session(server.dsn)
        execute_checked(session, f"""
            DROP SCHEMA IF EXISTS public, library CASCADE; CREATE SCHEMA public; CREATE SCHEMA library;
            {"SET search_path = public, library;" if IS_CONTROL else ""}
            {format_function("library.add_offset(int)", "$1")}
            CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
                AS $$DECLARE code int; BEGIN EXECUTE {expression} INTO code USING $1; RETURN code; END$$;
            CREATE TABLE accounts AS SELECT 1 AS id; CREATE UNIQUE INDEX ON accounts (make_code(id))""")
        execute_checked(session, format_function("library.add_offset(int)", "$1 + 100"))
        if (result := session.execute("INSERT INTO accounts VALUES (1)")).sqlstate != "23505":
            failures.append(f"{expression}: expected=23505 actual={result}")
report_failures(failures)
