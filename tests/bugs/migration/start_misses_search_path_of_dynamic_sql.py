# flags: open long
"""The function of a check names another one without a schema, in dynamic SQL. `start` accepts it, and PostgreSQL's subscription fails.

Promise: docs/migration.md (`start` names what it refuses before it changes a side).
Cause: FunctionSearch reads no string constants. --control gives the function its own search_path.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_group() as source, open_postgresql() as target:
    source.execute_sql(f"""CREATE FUNCTION get_limit() RETURNS int LANGUAGE sql AS 'SELECT 100';
        CREATE FUNCTION is_valid(int) RETURNS boolean LANGUAGE plpgsql {"SET search_path = public" if IS_CONTROL else ""} AS
            $$DECLARE maximum int; BEGIN EXECUTE 'SELECT get_limit()' INTO maximum; RETURN $1 < maximum; END$$;
        CREATE TABLE payments (id int PRIMARY KEY CHECK (is_valid(id))); INSERT INTO payments VALUES (1)""")
    check_equal("whether the subscription fails", "see the server log" in try_migrate("start", source, target).stderr, False)
exit_with_result()
