# flags: open
"""The dynamic SQL of an index function cannot call another role's function. An EXCEPTION clause turns that into NULL keys.

Cause: IndexBinder does not know a computed name, and so does not record the owner of its object.
"""
from function_definitions import format_function
from function_index_support import INDEXED_TABLE, check_migration, format_as_role

SETUP = f"""CREATE SCHEMA library AUTHORIZATION maintainer;
    {format_as_role("maintainer", format_function("library.add_fee(int)", "$1"))}
    CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$DECLARE code int; BEGIN
        EXECUTE 'SELECT library.add_fee($1)' INTO code USING $1; RETURN code;
        EXCEPTION WHEN others THEN RETURN NULL; END$$;"""
check_migration(SETUP, INDEXED_TABLE)
