"""ATTACH PARTITION with another search_path corrupts an index if the locked sibling appears empty.

Cause: CheckPathReproducesSiblingEntries (src/sql/ddl/stale_indexes.cc) reads the keyspace that TRUNCATE has replaced, and
does not wait if it has no rows. --control releases the sibling's lock before the check.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

RELOAD = "TRUNCATE active; INSERT INTO active VALUES (1)"
failures = []
for has_committed_reload in (False, True):
    with TallyServer(24640) as server:
        writer, migrator, monitor = (Session(server.dsn) for _ in range(3))
        # The advisory lock suspends the index build of the attached table.
        execute_checked(writer, f"""
            CREATE SCHEMA library; {format_function("library.add_offset(int)", "$1 + 100")} {format_function("add_offset(int)", "$1")}
            CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN IF $1 = 10 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF; RETURN add_offset($1); END';
            CREATE TABLE accounts (id int) PARTITION BY RANGE (id); CREATE INDEX ON accounts (make_code(id));
            CREATE TABLE active PARTITION OF accounts FOR VALUES FROM (0) TO (10);
            INSERT INTO active SELECT 1 WHERE {has_committed_reload};
            CREATE TABLE imported AS SELECT 10 AS id; SELECT pg_advisory_lock(1)""")
        execute_checked(migrator, "SET search_path = library, public")
        migrator.send_query("ALTER TABLE accounts ATTACH PARTITION imported FOR VALUES FROM (10) TO (20)")
        assert wait_until(lambda: is_blocked(monitor, migrator))
        if has_committed_reload:
            execute_checked(writer, RELOAD)
        execute_checked(writer, ("BEGIN; LOCK active" if has_committed_reload else f"BEGIN; {RELOAD}")
                        + ("; COMMIT" if IS_CONTROL else ""))
        execute_checked(writer, "SELECT pg_advisory_unlock(1)")
        assert wait_until(lambda: migrator.receive_result(0) or is_blocked(monitor, migrator))
        execute_checked(writer, "COMMIT")
        result = migrator.receive_result(60)
        assert result.sqlstate in ("", "55000"), f"attach: result={result}"
        expected, actual = (execute_checked(writer, f"SELECT id FROM accounts WHERE {key} = 10") for key in ("id", "make_code(id)"))
        if actual != expected:
            failures.append(f"index lookup with {has_committed_reload=}: {expected=} {actual=}")
report_failures(failures)
