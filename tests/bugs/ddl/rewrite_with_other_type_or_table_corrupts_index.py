"""A rewrite corrupts an index if its session's search_path selects another type or table in the index's function.

Cause: HasPathDependentCall (src/sql/ddl/stale_indexes.cc) considers only function names, so no stored entry is checked.
Release 0.2.0 fails too. --control keeps the path.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, """CREATE SCHEMA library;
        CREATE DOMAIN amount AS numeric(9, 0); CREATE DOMAIN library.amount AS numeric(9, 2);
        CREATE TABLE offsets AS SELECT 0 AS value; CREATE TABLE library.offsets AS SELECT 100 AS value""")
    for expression in ["(($1 + 0.1)::amount * 100)::int", "$1 + (SELECT value FROM offsets)"]:
        execute_checked(session, f"""DROP TABLE IF EXISTS accounts; {format_function("make_code(int)", expression)}
            CREATE TABLE accounts AS SELECT 1 AS id, 0 AS balance; CREATE UNIQUE INDEX ON accounts (make_code(id))""")
        result = session.execute(("" if IS_CONTROL else "SET LOCAL search_path = library, public;")
                                 + "ALTER TABLE accounts ALTER balance TYPE numeric")
        assert result.sqlstate in ("", "55000"), f"rewrite: result={result}"
        if (result := session.execute("INSERT INTO accounts VALUES (1)")).sqlstate != "23505":
            failures.append(f"duplicate insert with expression={expression!r}: expected=23505 actual={result}")
report_failures(failures)
