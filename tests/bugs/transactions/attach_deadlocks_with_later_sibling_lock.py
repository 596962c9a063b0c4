"""ATTACH PARTITION waits for a reader of the default partition. A transaction that truncates an empty sibling during
that wait, and then writes the default partition, deadlocks with it. PostgreSQL completes both.

Cause: CheckPathReproducesSiblingEntries (src/sql/ddl/stale_indexes.cc) waits for the sibling while it has the lock of
the default partition. --control omits the namesake of the index function's callee.
"""
from audit_support import wait_until
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import PostgresServer, Session, TallyServer

FUNCTION = "CREATE FUNCTION {}(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {}; END';"
DEFAULT_LOCK_QUERY = """SELECT granted FROM pg_locks
    WHERE relation = 'unassigned'::regclass AND mode = 'AccessExclusiveLock'"""
TIMEOUT_SECONDS = 30


def list_errors(dsn):
    reader, attacher, writer = (Session(dsn) for _ in range(3))
    if not IS_CONTROL:
        execute_checked(reader, "CREATE SCHEMA library;" + FUNCTION.format("library.add_offset", "$1"))
    execute_checked(reader, FUNCTION.format("add_offset", "$1") + FUNCTION.format("make_code", "add_offset($1)") + """
        CREATE TABLE accounts (id int) PARTITION BY RANGE (id);
        CREATE INDEX ON accounts (make_code(id));
        CREATE TABLE active PARTITION OF accounts FOR VALUES FROM (0) TO (10);
        CREATE TABLE unassigned PARTITION OF accounts DEFAULT;
        CREATE TABLE imported AS SELECT 10 AS id""")
    execute_checked(reader, "BEGIN; TABLE unassigned")
    attacher.send_query("ALTER TABLE accounts ATTACH PARTITION imported FOR VALUES FROM (10) TO (20)")
    if not wait_until(lambda: ("f",) in execute_checked(writer, DEFAULT_LOCK_QUERY)):
        raise TimeoutError("ATTACH PARTITION did not request the lock of relation=unassigned")
    execute_checked(writer, "BEGIN; TRUNCATE active")
    execute_checked(reader, "COMMIT")
    if not wait_until(lambda: ("f",) not in execute_checked(reader, DEFAULT_LOCK_QUERY)):
        raise TimeoutError("ATTACH PARTITION did not acquire the lock of relation=unassigned")
    writer.send_query("INSERT INTO accounts VALUES (99); COMMIT")
    results = {"INSERT": writer.receive_result(TIMEOUT_SECONDS), "ATTACH": attacher.receive_result(TIMEOUT_SECONDS)}
    return [f"{command}: sqlstate={result.sqlstate}" for command, result in results.items() if result.sqlstate]


with PostgresServer(24640) as oracle:
    if errors := list_errors(oracle.create_database("tallydb")):
        raise RuntimeError(f"PostgreSQL has {errors=}")
with TallyServer(24641) as server:
    failures = list_errors(server.dsn)
report_failures(failures)
