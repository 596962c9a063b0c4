# flags: long 0.3.0
"""A function index of release 0.3.0 has no recorded search path, and can already be stale.

Until the finalization, DDL must refuse a rebuild that depends on the path. The finalization must record the path
that computed the entries, also for an empty partition, and must disable an index that no path reproduces.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from function_definitions import format_function
from upgrade_support import NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

REPLACEMENT = format_function("library.add_fee(int)", "$1 + 200")

with open_release_group(os.environ["TALLYDB_0_3_0"], 25000) as group:
    execute_sql(group.connect(), f"""CREATE SCHEMA library;
        {format_function("library.add_fee(int)", "$1 + 100")} {format_function("add_fee(int)", "0")}
        {format_function("make_code(int)", "add_fee($1)")}
        CREATE TABLE accounts (id int, region int) PARTITION BY LIST (region);
        CREATE TABLE unused_accounts PARTITION OF accounts FOR VALUES IN (2);
        CREATE TABLE active_accounts PARTITION OF accounts FOR VALUES IN (1);
        CREATE UNIQUE INDEX ON accounts (make_code(id), region);
        {format_function("get_offset()", "0")} {format_function("make_key(int)", "$1 + get_offset()")}
        CREATE TABLE entries AS SELECT 1 AS id; CREATE UNIQUE INDEX entry_keys ON entries (make_key(id));
        CREATE TABLE notes AS TABLE entries; CREATE INDEX note_keys ON notes (make_key(id));
        DROP FUNCTION get_offset; {format_function("get_offset()", "5")}
        SET search_path = library, public; INSERT INTO accounts VALUES (1, 1), (2, 1)""")
    restart_nodes(group, NEW_EXECUTABLE)
    connection = group.connect()
    for statement in (REPLACEMENT, "ALTER TABLE active_accounts ADD PRIMARY KEY (id)"):
        check_equal(f"before the finalization, {statement}", try_sql(connection, statement), "55000")
    finalize_upgrade(group)
    for statement, expected in [
            ("SELECT indexrelid::regclass::text FROM pg_index WHERE indcheckxmin ORDER BY 1", [("entry_keys",), ("note_keys",)]),
            ("INSERT INTO accounts VALUES (1, 1)", "23505"),
            ("INSERT INTO accounts VALUES (1, 2), (2, 2)", 2),
            (REPLACEMENT + "INSERT INTO accounts VALUES (2, 1)", "23505"),
            ("SELECT id FROM entries WHERE make_key(id) = 6", [(1,)]),
            ("INSERT INTO entries VALUES (1)", "55000"),
            ("DELETE FROM notes WHERE make_key(id) = 6", 1),
            ("REINDEX INDEX entry_keys; INSERT INTO entries VALUES (1)", "23505")]:
        check_equal(statement, try_sql(connection, statement), expected)
exit_with_result()
