"""ADD COLUMN leaves an index stale whose function uses the row type of that table.

Cause: the digest of a table covered only the columns that existed at the build.
"""
from function_index_support import INDEXED_TABLE, check_migration

check_migration("""CREATE TABLE templates (id int);
    CREATE FUNCTION make_code(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
        'DECLARE code templates%ROWTYPE; BEGIN code.id := $1; RETURN code::text; END';""" + INDEXED_TABLE,
                "ALTER TABLE templates ADD region int")
