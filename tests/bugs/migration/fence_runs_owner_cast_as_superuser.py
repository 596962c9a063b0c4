"""During a split with PostgreSQL as a side, the ordinary owner of a filtered table replaces the filter's column by one of its own type, which has an
implicit cast. The next write runs the cast's function as the superuser that owns the fence.

Promise: S27 (a role has only its granted privileges); a97c339f ("Run no user function in migrate").
Cause: the row trigger's function (FormatFenceFunction, src/cli/migration_fence.cc) is SECURITY DEFINER, and evaluates the row filter for fields
that it selects by name. --control omits the migration.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_postgresql() as source, open_group() as target:
    target.execute_sql("CREATE ROLE application")
    source.execute_sql("""CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application; SET ROLE application;
        CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (101)""")
    if not IS_CONTROL:
        run_migrate("start", source, target, "--table", "accounts WHERE (id > 100)")
        run_migrate("cutover", source, target)
    print(source.try_sql("""SET SESSION AUTHORIZATION application; CREATE TABLE callers (name text); CREATE TYPE marker AS ENUM ('a');
        CREATE FUNCTION record_caller(marker) RETURNS int LANGUAGE sql AS 'INSERT INTO public.callers VALUES (current_user) RETURNING 1';
        CREATE CAST (marker AS int) WITH FUNCTION record_caller AS IMPLICIT;
        ALTER TABLE accounts RENAME id TO account_id; ALTER TABLE accounts ADD id marker; INSERT INTO accounts VALUES (2, 'a')"""))
    check_equal("superusers that have run the function",
                source.try_sql("SELECT DISTINCT name FROM callers JOIN pg_roles ON rolname = name WHERE rolsuper"), [])
exit_with_result()
