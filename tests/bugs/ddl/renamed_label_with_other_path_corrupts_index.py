"""ALTER TYPE ... RENAME VALUE builds an index on another column with its session's search_path, which corrupts it.

Cause: TableEditor::Rewrite (src/sql/ddl/table_rewrite.cc) skips the check of every index if is_label_change is true.
Release 0.2.0 fails too. --control keeps the path.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE SCHEMA library; {format_function("library.add_offset(int)", "$1 + 100")}
        {format_function("add_offset(int)", "$1")} {format_function("make_code(int)", "add_offset($1)")}
        CREATE TYPE account_state AS ENUM ('open'); CREATE TABLE accounts (id int, state account_state);
        CREATE UNIQUE INDEX ON accounts (make_code(id)); INSERT INTO accounts VALUES (1, 'open')""")
    result = session.execute(("" if IS_CONTROL else "SET LOCAL search_path = library, public;")
                             + "ALTER TYPE account_state RENAME VALUE 'open' TO 'active'")
    assert result.sqlstate in ("", "55000"), f"rename: result={result}"
    result = session.execute("INSERT INTO accounts VALUES (1)")
report_failures([] if result.sqlstate == "23505" else [f"duplicate insert: expected=23505 actual={result}"])
