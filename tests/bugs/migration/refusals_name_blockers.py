# flags: long
"""`start` names an event trigger of a group that writes a migrated table, and `cutover` the sessions whose locks it needs.

Promise: docs/migration.md ("names the object and the remedy"); O128.
"""
from migration_support import check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

with open_group() as group, open_postgresql() as postgresql:
    group.execute_sql("""CREATE TABLE ddl_log (id serial PRIMARY KEY, tag text);
        CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.ddl_log (tag) VALUES (tg_tag); END';
        CREATE EVENT TRIGGER audit_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()""")
    check_equal("the error names the event trigger", "audit_ddl" in try_migrate("start", group, postgresql).stderr, True)
    group.execute_sql("DROP EVENT TRIGGER audit_ddl")
    run_migrate("start", group, postgresql)
    for source, target in [(group, postgresql), (postgresql, group)]:
        for statement in ["SELECT * FROM pg_sequences", "SELECT pg_advisory_xact_lock(hashtext('tallydb migrate'), hashtext('migration'))"]:
            with target.connect() as connection:
                [(process_id,)] = connection.execute("SELECT pg_backend_pid()").fetchall()
                connection.execute(f"BEGIN; {statement}")
                error = try_migrate("cutover", source, target).stderr
                check_equal("the error names the session", f"process id {process_id}). The source accepts writes" in error, True)
        run_migrate("cutover", source, target)
exit_with_result()
