# flags: long 0.2.0
"""After an upgrade, replacing a function that declares accounts.id%TYPE fails or stores NULL index keys.

Trigger: release 0.2.0 built the index, and a second schema has a table of that name. Every session has the
default search_path. Cause: the inferred path omits both schemas, and an unresolved %TYPE gives 42601, which
IsNameResolutionError (src/sql/names/name_resolver.cc) omits. So RebuildStaleIndex does not retry with the
session's path, and a caller's exception handler catches the error.
--control gives the audit table another name.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group, restart_nodes

DEFINITION = """CREATE OR REPLACE FUNCTION {}(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS 'DECLARE code accounts.id%TYPE := $1; BEGIN RETURN {}; END';"""

with open_release_group(os.environ["TALLYDB_0_2_0"], 25000) as group:
    execute_sql(group.connect(), f"""
        CREATE TABLE accounts AS SELECT generate_series(1, 500) AS id; CREATE TABLE entries AS TABLE accounts;
        CREATE SCHEMA audit; CREATE TABLE audit.{"history" if IS_CONTROL else "accounts"} (id int);
        {DEFINITION.format("make_code", "code")} {DEFINITION.format("parse_code", "code")}
        CREATE FUNCTION try_parse_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN public.parse_code($1); EXCEPTION WHEN others THEN RETURN NULL; END';
        CREATE UNIQUE INDEX ON entries (make_code(id));
        CREATE UNIQUE INDEX ON accounts (try_parse_code(id))""")
    restart_nodes(group, NEW_EXECUTABLE)
    connection = group.connect()
    for name in ("make_code", "parse_code"):
        check_equal(f"replacement of {name}", try_sql(connection, DEFINITION.format(name, "code + 0")), -1)
    check_equal("lookup", try_sql(connection, "SELECT id FROM accounts WHERE try_parse_code(id) = 1"), [(1,)])
    check_equal("duplicate insert", try_sql(connection, "INSERT INTO accounts VALUES (1)"), "23505")
exit_with_result()
