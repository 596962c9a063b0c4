"""CREATE FUNCTION in one tenant's schema corrupts a unique index of another tenant's schema.

Trigger: each tenant has its own search_path, and an indexed function calls a helper by an unqualified name.
Cause: RebuildIndexesOfRoutineName (src/sql/ddl/index_statements.cc) matches callers by the bare name, and
rebuilds their indexes with the search_path of the DDL session, so with the other tenant's helper.
PostgreSQL and release 0.2.0 pass. --control gives the new function another name.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

DEFINITION = "CREATE FUNCTION {}(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}';"

failures = []
with TallyServer(24640) as server:
    first, second = Session(server.dsn), Session(server.dsn)
    execute_checked(first, "CREATE SCHEMA tenant1; SET search_path = tenant1")
    execute_checked(first, DEFINITION.format("add_offset", "$1 + 1"))
    execute_checked(first, DEFINITION.format("make_code", "add_offset($1)") + """
        CREATE TABLE accounts AS SELECT generate_series(1, 500) AS id;
        CREATE UNIQUE INDEX ON accounts (make_code(id))""")
    execute_checked(second, "CREATE SCHEMA tenant2; SET search_path = tenant2")
    execute_checked(second, DEFINITION.format("add_base" if IS_CONTROL else "add_offset", "$1 + 1001"))
    if (result := first.execute("SELECT id FROM accounts WHERE make_code(id) = 10")).rows != [("9",)]:
        failures.append(f"lookup of code=10: expected id=9 actual={result}")
    if (result := first.execute("INSERT INTO accounts VALUES (9)")).sqlstate != "23505":
        failures.append(f"duplicate key: expected=23505 actual={result}")
report_failures(failures)
