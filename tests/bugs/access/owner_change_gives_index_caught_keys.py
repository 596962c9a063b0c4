"""A partition gets an owner that is unrelated to the owner of its partitioned table. Both may call the helper of an index's function, but PUBLIC
may not. The function has an EXCEPTION clause, so OWNER TO succeeds and rebuilds the index with NULL keys. For every role, a lookup then misses
rows, and the unique index accepts duplicates. The functions read no table.

Promise: a query has the same result with and without an index, and a unique index holds.
Cause: the rebuild ran with only the privileges of PUBLIC. CheckNamesRemainDefined refuses a name that becomes undefined, but not a lost privilege.
--control omits OWNER TO.
"""
from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, try_sql

with open_group() as group:
    execute_sql(group, """CREATE ROLE application; CREATE ROLE archivist; GRANT CREATE ON SCHEMA public TO application; SET ROLE application;
        CREATE FUNCTION strip_spaces(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN replace($1, ' ', ''); END $$;
        REVOKE EXECUTE ON FUNCTION strip_spaces FROM PUBLIC; GRANT EXECUTE ON FUNCTION strip_spaces TO archivist;
        CREATE FUNCTION parse_number(text) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$
            BEGIN RETURN strip_spaces($1)::bigint; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
        CREATE TABLE payments (month int, reference text) PARTITION BY LIST (month); CREATE TABLE payments_1 PARTITION OF payments DEFAULT;
        CREATE UNIQUE INDEX ON payments (parse_number(reference), month);
        INSERT INTO payments SELECT 1, n::text FROM generate_series(1, 1000) n""")
    if not IS_CONTROL:
        print(try_sql(group, "ALTER TABLE payments_1 OWNER TO archivist"))
    check_equal("lookup", try_sql(group, "SET ROLE application; SELECT reference FROM payments WHERE parse_number(reference) = 12"), [("12",)])
    check_equal("duplicate", str(try_sql(group, "SET ROLE application; INSERT INTO payments VALUES (1, '12')"))[:5], "23505")
exit_with_result()
