"""An empty table gets an owner that may not call a function which the index's function calls through dynamic SQL, under an EXCEPTION clause.
Later rows get NULL keys, so a lookup misses them and the unique index accepts a duplicate.

Promise: a query has the same result with and without an index, and a unique index holds.
Cause: OWNER TO checks the privileges only on the names in the bodies, and the keys only of existing rows. --control omits OWNER TO.
"""
from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, try_sql

with open_group() as group:
    execute_sql(group, """CREATE ROLE application; CREATE ROLE archivist; GRANT CREATE ON SCHEMA public TO application; SET ROLE application;
        CREATE FUNCTION strip_spaces(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN replace($1, ' ', ''); END $$;
        REVOKE EXECUTE ON FUNCTION strip_spaces FROM PUBLIC;
        CREATE FUNCTION parse_number(text) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$ DECLARE digits text;
            BEGIN EXECUTE 'SELECT strip_spaces($1)' INTO digits USING $1; RETURN digits::bigint; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
        CREATE TABLE payments (reference text); CREATE UNIQUE INDEX ON payments (parse_number(reference))""")
    if not IS_CONTROL:
        print(try_sql(group, "ALTER TABLE payments OWNER TO archivist"))
    execute_sql(group, "INSERT INTO payments SELECT n::text FROM generate_series(1, 1000) n")
    check_equal("lookup", try_sql(group, "SELECT reference FROM payments WHERE parse_number(reference) = 12"), [("12",)])
    check_equal("duplicate", str(try_sql(group, "INSERT INTO payments VALUES ('12')"))[:5], "23505")
exit_with_result()
