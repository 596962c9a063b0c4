# flags: open
"""CREATE INDEX fails with 42883 if a PL/pgSQL function needs another role's overload of a visible or built-in function.

Cause: PL/pgSQL selects an overload only at run time, so IndexBinder cannot tell it from one that a third role has added.
"""
from function_definitions import format_function
from function_index_support import INDEXED_TABLE, check_migration, format_as_role

check_migration(format_as_role("maintainer", format_function("round(float8, int)", "$1::int")) + """
    CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN round($1::float8, 2); END'""",
                INDEXED_TABLE)
