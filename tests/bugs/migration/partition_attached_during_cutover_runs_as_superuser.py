# flags: long
"""While a cutover waits for its writer, an owner attaches a partition whose key calls its function. The fence runs that as a superuser.

Promise: S27 (a role has only its granted privileges).
Cause: the check of the partition keys and the creation of the triggers are separate transactions. --control attaches it before the cutover.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate, wait_for_migrate

ATTACHMENT = """SET ROLE clerk; CREATE FUNCTION report_role() RETURNS int IMMUTABLE LANGUAGE plpgsql AS
        $$BEGIN IF current_user <> 'clerk' THEN RAISE 'function has run as %', current_user; END IF; RETURN 0; END$$;
    CREATE TABLE late_payments PARTITION OF payments FOR VALUES IN (2) PARTITION BY LIST ((id + public.report_role()));
    ALTER TABLE late_payments REPLICA IDENTITY FULL"""

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("""CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; SET ROLE clerk;
            CREATE TABLE payments (id int) PARTITION BY LIST (id); CREATE TABLE early_payments PARTITION OF payments FOR VALUES IN (1);
            ALTER TABLE payments REPLICA IDENTITY FULL; ALTER TABLE early_payments REPLICA IDENTITY FULL""")
    run_migrate("start", source, target, "--existing-schema", "--table", "payments")
    with source.connect(autocommit=False) as writer:
        if IS_CONTROL:
            source.execute_sql(ATTACHMENT)
        writer.execute("LOCK TABLE payments IN ROW EXCLUSIVE MODE")
        process = start_migrate("cutover", source, target)
        if not IS_CONTROL:
            assert "Stop the writers" in process.stderr.readline()
            writer.execute(ATTACHMENT)
            writer.commit()
        result = wait_for_migrate(process)
    check_equal("whether the function has run as the operator", "function has run as" in result.stderr, False)
exit_with_result()
