"""An ordinary role's table on PostgreSQL has an index with a constant call of that role's IMMUTABLE function. `compare` runs it as the superuser.

Promise: a97c339f ("Run no user function in migrate"). Any SELECT of a superuser does the same in PostgreSQL, but pg_dump's COPY of a table does not.
Cause: the planner folds the constants of index expressions as the current role, and the comparison queries as the operator. --control has no index.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

with open_postgresql() as source, open_group() as target:
    target.execute_sql("CREATE ROLE application")
    source.execute_sql("""CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application; SET ROLE application;
        CREATE FUNCTION get_offset() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
            IF current_user = 'postgres' THEN RAISE 'called by a superuser'; END IF; RETURN 1; END$$;
        CREATE TABLE accounts (id int PRIMARY KEY);""" + ("" if IS_CONTROL else "CREATE INDEX ON accounts ((id + get_offset()))"))
    run_migrate("start", source, target)
    check_equal("whether a superuser has run the function", "called by a superuser" in try_migrate("compare", source, target).stderr, False)
exit_with_result()
