"""A replacement in tenant2 fails with 55000 although the index of tenant1 cannot call it. It must rebuild an index that can.

Cause: ListStaleIndexes (src/sql/ddl/stale_indexes.cc) matched callers only by name.
"""
from function_definitions import format_function
from schema_support import execute_checked, report_failures
from servers import Session, TallyServer

EXPRESSIONS = ["add_fee($1)", "add_fee($1) + tenant2.add_fee($1)", "add_fee($1) + get_shared_fee()"]

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    for expression in EXPRESSIONS:
        execute_checked(session, "DROP SCHEMA IF EXISTS tenant1, tenant2, library CASCADE; CREATE SCHEMA library")
        for schema in ("tenant2", "tenant1"):
            execute_checked(session, f"""CREATE SCHEMA {schema}; SET search_path = {schema}, library;
                {format_function("add_fee(int)", "$1")} {format_function("library.get_shared_fee()", "tenant2.add_fee(0)")}
                {format_function("make_code(int)", expression if schema == "tenant1" else "add_fee($1)")}
                CREATE TABLE accounts AS SELECT 1 AS id; CREATE UNIQUE INDEX ON accounts (make_code(id))""")
        result = session.execute("SET LOCAL search_path = tenant2;" + format_function("add_fee(int)", "$1 + 100"))
        duplicate = session.execute("INSERT INTO accounts VALUES (1)")
        if (result.sqlstate, duplicate.sqlstate) != ("", "23505"):
            failures.append(f"{expression=} {result=} {duplicate=}")
report_failures(failures)
