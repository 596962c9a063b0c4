# flags: long 0.2.0
"""After an upgrade, CREATE OR REPLACE FUNCTION corrupts or disables an index that release 0.2.0 built.

Every session has the same search_path. Cause (src/sql/ddl/index_callees.cc): the inferred path omits the
schema of a callee whose name is also that of a built-in function or of any routine in public, or whose owner
is another role. It always has the schema of the table, even if no writer searches it.
--control builds the indexes with the current release.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from function_definitions import format_function
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group, restart_nodes

# The key is the schema of the table. Each value has the setup, the indexed expression and the migration.
CASES = {
    "builtin_name": (format_function("round(float8, int)", "$1::int"), "round($1::float8, 2)",
                     format_function("round(float8, int)", "$1::int + 100")),
    "public_name": (format_function("add_fee(int)", "$1") + format_function("public.add_fee(date)", "0"),
                    "add_fee($1)", format_function("add_fee(int)", "$1 + 100")),
    "other_owner": (format_function("add_tax(int)", "$1") + "ALTER FUNCTION add_tax OWNER TO maintainer;",
                    "add_tax($1)", format_function("add_tax(int)", "$1 + 100")),
    "replaced_caller": (format_function("floor(int)", "$1 + 100"), "floor($1)::int",
                        format_function("replaced_caller.make_code(int)", "floor($1)::int + 0")),
    "hidden_domain": ("CREATE DOMAIN amount AS numeric(9, 2); CREATE DOMAIN public.amount AS numeric(9, 1);",
                      "(($1 / 3.0)::amount * 100)::int",
                      format_function("hidden_domain.make_code(int)", "(($1 / 3.0)::amount * 100)::int + 0")),
    "refused_writes": (format_function("trunc(float8, int)", "$1::int"), "abs(trunc($1::float8, 2))",
                       format_function("public.abs(date)", "0")),
    "unsearched_schema": ("", "ceil($1)::int", format_function("unsearched_schema.ceil(int)", "$1 + 100")),
}
with open_release_group(NEW_EXECUTABLE if IS_CONTROL else os.environ["TALLYDB_0_2_0"], 25000) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE ROLE maintainer; CREATE SCHEMA library; SET search_path = library")
    for schema, (setup, expression, _) in CASES.items():
        execute_sql(connection, f"""
            CREATE SCHEMA {schema}; {setup} {format_function(f"{schema}.make_code(int)", expression)}
            CREATE TABLE {schema}.accounts AS SELECT generate_series(1, 20) AS id;
            CREATE UNIQUE INDEX ON {schema}.accounts ({schema}.make_code(id))""")
    restart_nodes(group, NEW_EXECUTABLE)
    connection = group.connect()
    execute_sql(connection, "SET search_path = library")
    for schema, (_, _, migration) in CASES.items():
        result = try_sql(connection, migration)
        assert result in (-1, "55000"), f"migration={migration!r} result={result}"
        lookup = f"SELECT id FROM {schema}.accounts WHERE {schema}.make_code(id) = {schema}.make_code(1)"
        insert = f"INSERT INTO {schema}.accounts VALUES (1)"
        check_equal(f"{schema}: lookup and duplicate",
                    [try_sql(connection, lookup), try_sql(connection, insert)], [[(1,)], "23505"])
exit_with_result()
