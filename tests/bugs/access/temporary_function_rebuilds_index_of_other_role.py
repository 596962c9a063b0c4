"""A role without grants locks another role's table exclusively, and corrupts its unique index.

Trigger: the role alters or replaces its own temporary function, whose name is any word in the body of the
index's function. The lock lasts until its transaction ends. The corruption also needs a function that
depends on a setting, here search_path.
Cause: RebuildIndexesOfRoutine (src/sql/ddl/index_statements.cc) matches callers by name alone, although no
body can call a temporary function without its schema, and rebuilds with the settings of the session.
--control gives the temporary function another name. The script also passes with --postgresql.
"""
from access_support import IS_CONTROL, execute_checked, exit_with_failures, start_server

FUNCTION_NAME = "pg_temp.unrelated" if IS_CONTROL else 'pg_temp."begin"'

failures = []
with start_server() as node:
    guest, owner = node.connect_as_new_role("guest"), node.connect()
    execute_checked(owner, """SET lock_timeout = '500ms';
        CREATE FUNCTION strip_prefix(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT substr($1, 2)';
        CREATE FUNCTION parse_reference(text) RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN strip_prefix($1)::int; EXCEPTION WHEN others THEN RETURN NULL; END';
        CREATE TABLE payments (reference text); CREATE UNIQUE INDEX ON payments (parse_reference(reference));
        INSERT INTO payments VALUES ('P1')""")
    execute_checked(guest, f"CREATE FUNCTION {FUNCTION_NAME}() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    result = guest.execute(f"BEGIN; SET search_path = ''; ALTER FUNCTION {FUNCTION_NAME}() STRICT")
    assert result.sqlstate in ("", "42501"), result
    if (result := owner.execute("TABLE payments")).sqlstate:
        failures.append(f"read beside the guest's transaction: expected one row, actual={result}")
    execute_checked(guest, "COMMIT")
    if not execute_checked(owner, "SELECT * FROM payments WHERE parse_reference(reference) = 1"):
        failures.append("index lookup: expected reference=P1, actual no row")
    if (result := owner.execute("INSERT INTO payments VALUES ('P1')")).sqlstate != "23505":
        failures.append(f"duplicate reference: expected 23505, actual={result}")
exit_with_failures(failures)
