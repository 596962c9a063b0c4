"""A write omits its index entries after a function that it calls has replaced the index's function.

Trigger: CREATE OR REPLACE FUNCTION or ALTER FUNCTION in a function or trigger of a running write.
Cause: OpenTableGuard (src/sql/session/schema_command.cc) ignores both statements, although they rebuild
indexes. The running plan then writes to the dropped keyspace. 55006 would be a valid result.
--control replaces the function before the write. The script also passes with --postgresql.
"""
from access_support import IS_CONTROL, execute_checked, exit_with_failures, start_server

failures = []
with start_server() as node:
    session = node.connect()
    execute_checked(session, """
        CREATE FUNCTION make_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE TABLE payments (id int); CREATE UNIQUE INDEX ON payments (make_key(id));
        CREATE FUNCTION replace_function() RETURNS void LANGUAGE sql AS $$
            CREATE OR REPLACE FUNCTION make_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN ($1); END' $$""")
    if IS_CONTROL:
        execute_checked(session, "SELECT replace_function()")
    result = session.execute("INSERT INTO payments SELECT 1 FROM replace_function()")
    assert result.sqlstate in ("", "55006"), result
    if not result.sqlstate:
        if not execute_checked(session, "SELECT * FROM payments WHERE make_key(id) = 1"):
            failures.append("index lookup: expected id=1, actual no row")
        if (result := session.execute("INSERT INTO payments VALUES (1)")).sqlstate != "23505":
            failures.append(f"duplicate id: expected 23505, actual={result}")
exit_with_failures(failures)
