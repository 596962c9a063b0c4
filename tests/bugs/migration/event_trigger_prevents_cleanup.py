# flags: long
"""PostgreSQL has an event trigger that logs DDL in a migrated table. `start`, `cutover` and `finish` succeed, but the cleanup script
always fails with 25006, so the old side stays fenced.

Promise: the output of `finish` deletes the moved rows and the fence (O131).
Cause: FormatDeletionTransaction (src/cli/migration_finish.cc) runs CREATE SCHEMA and COMMENT, which fire the event trigger, before it
replaces `is_refused`. Unlike the command's session, the script does not set session_replication_role. --control omits the event trigger.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

TABLES = "CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE ddl_log (id serial PRIMARY KEY, tag text)"

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql(TABLES)
    if not IS_CONTROL:
        source.execute_sql("""CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO public.ddl_log (tag) VALUES (tg_tag); END';
            CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()""")
    run_migrate("start", source, target, "--existing-schema")
    run_migrate("cutover", source, target)
    result = source.run_script(run_migrate("finish", source, target).stdout)
    check_equal("errors of the cleanup script", [line for line in result.stderr.splitlines() if "ERROR" in line], [])
exit_with_result()
