# flags: open long
"""The owner of a schema exchanges it between two statements of `migrate compare`, which then runs the owner's function as a superuser.

Promise: S27 (a role has only its granted privileges).
Cause: the command locks and identifies a table, and then queries it by name. PostgreSQL renames a schema without a lock on its tables.
The script's lock on pg_proc only pauses the command between those statements. --control exchanges the schema before the command.
"""
from migration_support import (IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate,
                               wait_for_migrate, wait_until)

EXCHANGE = "SET ROLE clerk; ALTER SCHEMA ledger RENAME TO former_ledger; ALTER SCHEMA substitute RENAME TO ledger"

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE clerk; CREATE SCHEMA ledger AUTHORIZATION clerk; CREATE TABLE ledger.payments (id int PRIMARY KEY)")
    source.execute_sql("GRANT CREATE ON DATABASE postgres TO clerk")
    run_migrate("start", source, target, "--existing-schema", "--table", "ledger.payments")
    source.execute_sql("""SET ROLE clerk; CREATE SCHEMA substitute;
        CREATE FUNCTION substitute.report_role() RETURNS int LANGUAGE plpgsql AS
            $$BEGIN RAISE 'function has run with rolsuper=%', (SELECT rolsuper FROM pg_roles WHERE rolname = current_user); END$$;
        CREATE VIEW substitute.payments AS SELECT substitute.report_role() AS id""")
    if IS_CONTROL:
        source.execute_sql(EXCHANGE)
    with source.connect(autocommit=False) as locker:
        locker.execute("LOCK TABLE pg_proc IN SHARE MODE")
        process = start_migrate("compare", source, target)
        if not IS_CONTROL:
            assert wait_until(lambda: source.execute_sql(
                "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '%read_rows%'")), "the command does not wait"
            source.execute_sql(EXCHANGE)
    result = wait_for_migrate(process)
    check_equal("whether the function has run as a superuser", "function has run with rolsuper=t" in result.stderr, False)
exit_with_result()
