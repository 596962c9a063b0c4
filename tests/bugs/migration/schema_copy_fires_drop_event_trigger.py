"""The database has an event trigger that forbids DROP TABLE. `migrate start` to PostgreSQL fails.

Promise: O123, O124; docs/migration.md (the command's own DDL fires only ALWAYS and REPLICA event triggers).
Cause: the epilogue of FormatDdlGuard drops its temporary tables after the dump has created the trigger. --control omits the trigger.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_group() as source, open_postgresql() as target:
    target.execute_sql("ALTER ROLE tallydb SUPERUSER")
    source.execute_sql("""CREATE TABLE payments (id int PRIMARY KEY);
        CREATE FUNCTION refuse_drop() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'tables must not be dropped'; END$$""")
    if not IS_CONTROL:
        source.execute_sql("CREATE EVENT TRIGGER refuse_drop ON ddl_command_start WHEN TAG IN ('DROP TABLE') EXECUTE FUNCTION refuse_drop()")
    check_equal("exit code of start", try_migrate("start", source, target).returncode, 0)
exit_with_result()
