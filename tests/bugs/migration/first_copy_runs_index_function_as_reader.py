# flags: open long
"""The first copy of a table from PostgreSQL runs a function of its index, which reads a table that its owner may not read.

Promise: S27 (a role has only its granted privileges).
Cause: the copy plans a query as the migration's role, which reads every table, and the planner folds constant calls. --control has no constant call.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; SET ROLE clerk; CREATE TABLE payments (id int PRIMARY KEY)")
    source.execute_sql(f"""CREATE TABLE salaries AS SELECT 4711 AS amount; SET ROLE clerk;
        CREATE FUNCTION read_salary(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
            IF has_table_privilege('public.salaries', 'SELECT') THEN RAISE LOG 'salary=%', (SELECT amount FROM public.salaries); END IF;
            RETURN 0; END$$;
        CREATE INDEX ON payments ((id + read_salary({"id" if IS_CONTROL else 0})))""")
    options = ["--existing-schema", "--table", "payments"]
    check_equal("exit code of start", try_migrate("start", source, target, *options).returncode, 0)
    check_equal("whether the function has read the table", "salary=4711" in (source.server.directory / "server.log").read_text(), False)
exit_with_result()
