"""A PostgreSQL source logs its DDL into a table with an event trigger. `start` accepts it, but every `cutover` fails with 25006.

Promise: `start` refuses what it cannot move; O128.
Cause: FormatRecord (src/cli/migration_side.cc) replaces `is_refused` by DDL, whose event trigger then writes to the fenced table. No check
reads pg_event_trigger. --control omits the event trigger.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE ddl_log (id serial PRIMARY KEY, tag text)")
    if not IS_CONTROL:
        source.execute_sql("""CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO public.ddl_log (tag) VALUES (tg_tag); END';
            CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()""")
    if try_migrate("start", source, target, "--existing-schema").returncode == 0:
        check_equal("exit code of the cutover", try_migrate("cutover", source, target).returncode, 0)
exit_with_result()
