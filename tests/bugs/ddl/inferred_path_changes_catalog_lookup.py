# flags: long 0.2.0
"""After an upgrade, a replacement corrupts an index whose function calls to_regtype or current_schema.

Every session has the default search_path. Cause: CalleeFinder (src/sql/ddl/index_callees.cc) infers the path
pg_catalog, and RebuildStaleIndex uses the session's path only after an error. These functions return another
value instead of an error. --control runs REINDEX before the replacement.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from function_definitions import format_function
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group, restart_nodes

EXPRESSIONS_BY_TABLE = {
    "accounts": "$1 + 1000 * (to_regtype('currency') IS NULL)::int",
    "entries": "hashtext(current_schema() || $1)",
}

with open_release_group(os.environ["TALLYDB_0_2_0"], 25000) as group:
    connection = group.connect()
    execute_sql(connection, """CREATE TYPE currency AS ENUM ('EUR');
        CREATE SCHEMA audit; CREATE TABLE audit.currency (id int)""")
    for table, expression in EXPRESSIONS_BY_TABLE.items():
        execute_sql(connection, f"""{format_function(f"make_{table}_code(int)", expression)}
            CREATE TABLE {table} AS SELECT 1 AS id; CREATE UNIQUE INDEX ON {table} (make_{table}_code(id))""")
    restart_nodes(group, NEW_EXECUTABLE)
    connection = group.connect()
    for table, expression in EXPRESSIONS_BY_TABLE.items():
        if IS_CONTROL:
            execute_sql(connection, f"REINDEX TABLE {table}")
        result = try_sql(connection, format_function(f"make_{table}_code(int)", expression + " + 0"))
        assert result in (-1, "55000"), f"table={table} result={result}"
        check_equal(f"{table}: duplicate", try_sql(connection, f"INSERT INTO {table} VALUES (1)"), "23505")
exit_with_result()
