"""CREATE OR REPLACE FUNCTION in one tenant's schema corrupts a unique index of another tenant's schema.

Trigger: each tenant has its own search_path, and an indexed function calls a helper by an unqualified name.
Cause: RebuildIndexesOfRoutine (src/sql/ddl/index_statements.cc) matches callers by the bare name, and
rebuilds their indexes with the search_path of the DDL session. If that path has neither helper, the
replacement fails with 42883. Also in release 0.2.0. --control gives the indexed function SET search_path.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

DEFINITION = "CREATE OR REPLACE FUNCTION {}(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}'"
SETUP = f"""DROP SCHEMA IF EXISTS tenant1, tenant2 CASCADE; CREATE SCHEMA tenant1; CREATE SCHEMA tenant2;
    SET search_path = tenant1; {DEFINITION.format("tenant1.add_offset", "$1 + 1")};
    {DEFINITION.format("tenant2.add_offset", "$1 + 1")};
    {DEFINITION.format("make_code", "add_offset($1)")} {"SET search_path = tenant1" if IS_CONTROL else ""};
    CREATE TABLE accounts AS SELECT generate_series(1, 500) AS id;
    CREATE UNIQUE INDEX ON accounts (make_code(id))"""

failures = []
with TallyServer(24640) as server:
    first, second = Session(server.dsn), Session(server.dsn)
    for search_path in ("tenant2", "DEFAULT", "tenant2, tenant1"):
        execute_checked(first, SETUP)
        execute_checked(second, f"SET search_path = {search_path}")
        if (result := second.execute(DEFINITION.format("tenant2.add_offset", "$1 + 1001"))).sqlstate:
            failures.append(f"search_path={search_path} replacement: expected success, actual={result}")
        if (result := first.execute("SELECT id FROM accounts WHERE make_code(id) = 10")).rows != [("9",)]:
            failures.append(f"search_path={search_path} lookup of code=10: expected id=9 actual={result}")
        if (result := first.execute("INSERT INTO accounts VALUES (9)")).sqlstate != "23505":
            failures.append(f"search_path={search_path} duplicate key: expected=23505 actual={result}")
report_failures(failures)
