# flags: open
"""Two roles own the migrated tables. In the subscription of PostgreSQL 15, a function of one reads the table of the other.

Promise: S27 (a role has only its granted privileges).
Cause: version 15 applies all changes of a subscription as one role, which must write every table. --control omits the read.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, wait_until

with open_group() as source, open_postgresql() as target:
    for side in (source, target):
        side.execute_sql("""CREATE ROLE application; CREATE ROLE auditor; GRANT CREATE ON SCHEMA public TO PUBLIC;
            SET ROLE auditor; CREATE TABLE reports (id int PRIMARY KEY); SET ROLE application; CREATE TABLE accounts (id int PRIMARY KEY)""")
    source.execute_sql("INSERT INTO reports VALUES (7)")
    run_migrate("start", source, target, "--existing-schema")
    target.execute_sql(f"""SET ROLE application; CREATE TABLE copied_reports (id int); GRANT INSERT ON copied_reports TO PUBLIC;
        CREATE FUNCTION copy_reports() RETURNS boolean LANGUAGE plpgsql AS $$BEGIN
            {"" if IS_CONTROL else "INSERT INTO public.copied_reports SELECT id FROM public.reports;"} RETURN true;
        EXCEPTION WHEN insufficient_privilege THEN RETURN true; END$$;
        ALTER TABLE accounts ADD CHECK (copy_reports())""")
    source.execute_sql("INSERT INTO accounts VALUES (1)")
    assert wait_until(lambda: target.execute_sql("SELECT FROM accounts"))
    check_equal("rows of the other owner", target.execute_sql("SELECT id FROM copied_reports"), [])
exit_with_result()
