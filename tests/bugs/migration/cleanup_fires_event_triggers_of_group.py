"""A group has an event trigger that refuses to drop tables and materialized views. The script of `finish` fails for a table of an ordinary owner,
although `start` and `cutover` have accepted the trigger.

Promise (migration.md): the script deletes the moved rows and lifts the fence.
Cause: FormatRestrictedBlock creates and drops a materialized view, and FormatWithoutEventTriggers has no effect on a group.
--control leaves the table with the superuser.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

with open_group() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql(f"""CREATE ROLE application; CREATE TABLE accounts (id int PRIMARY KEY);
            ALTER TABLE accounts OWNER TO {'CURRENT_USER' if IS_CONTROL else 'application'}""")
    source.execute_sql("""INSERT INTO accounts VALUES (1), (101);
        CREATE FUNCTION refuse_drop() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'DROP is disabled'; END $$;
        CREATE EVENT TRIGGER guard ON ddl_command_start WHEN TAG IN ('DROP TABLE', 'DROP MATERIALIZED VIEW') EXECUTE FUNCTION refuse_drop();
        CREATE EVENT TRIGGER "Guard; 2" ON ddl_command_end WHEN TAG IN ('CREATE MATERIALIZED VIEW') EXECUTE FUNCTION refuse_drop();
        CREATE EVENT TRIGGER unused ON ddl_command_end WHEN TAG IN ('DROP TABLE') EXECUTE FUNCTION refuse_drop();
        ALTER EVENT TRIGGER "Guard; 2" ENABLE ALWAYS; ALTER EVENT TRIGGER unused DISABLE""")
    run_migrate("start", source, target, "--existing-schema", "--table=accounts WHERE (id > 100)")
    run_migrate("cutover", source, target)
    result = source.run_script(run_migrate("finish", source, target).stdout)
    check_equal("result of the script", (result.returncode, result.stderr), (0, ""))
    check_equal("firing modes", source.execute_sql("SELECT evtenabled::text FROM pg_event_trigger ORDER BY evtname"), [("A",), ("O",), ("D",)])
exit_with_result()
