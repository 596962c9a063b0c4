# flags: long
"""OWNER TO on an empty table of 50 partitions, whose index function has dynamic SQL, beside 500 unrelated PL/pgSQL functions. The statement
holds the table's exclusive lock for seconds.

Cause: CheckBinding lists the dynamic targets, and parses each routine after its own ApplyBinding, for the index of each partition.
--control omits the dynamic SQL.
"""
import time

from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group

BODY = "IF $1 > 1 THEN SELECT count(*) INTO result FROM debts WHERE id = $1; END IF; " * 10
KEY_STATEMENT = "result := $1" if IS_CONTROL else "EXECUTE 'SELECT $1' INTO result USING $1"

with open_group() as group:
    execute_sql(group, "CREATE ROLE lender; CREATE ROLE collector; GRANT CREATE ON SCHEMA public TO lender, collector; SET ROLE lender; " + "".join([
        "CREATE TABLE debts (id int) PARTITION BY LIST (id);",
        *(f"CREATE FUNCTION count_{index}(int) RETURNS int LANGUAGE plpgsql AS 'DECLARE result int; BEGIN {BODY} RETURN result; END';" for index in range(500)),
        *(f"CREATE TABLE debts_{index} PARTITION OF debts FOR VALUES IN ({index});" for index in range(50)),
        f"CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ DECLARE result int; BEGIN {KEY_STATEMENT}; RETURN result; END $$;",
        "CREATE INDEX ON debts (get_key(id))"]))
    start_time = time.monotonic()
    execute_sql(group, "ALTER TABLE debts OWNER TO collector")
    duration_seconds = time.monotonic() - start_time
    check_equal(f"OWNER TO takes {duration_seconds:.2f} s, which is under 2 s", duration_seconds < 2, True)
exit_with_result()
