# flags: open
"""Known (docs/migration.md): after a cutover, a batch job that sets session_replication_role to skip its triggers still writes to PostgreSQL.
Its acknowledged payment never reaches the group, and the cleanup deletes it.

Promise: O129 (at most one side accepts writes), with its limit.
Cause: MigrationSide::SetFence (src/cli/migration_side.cc) enables ordinary triggers, so that the apply worker skips them.
A safe default: on PostgreSQL, ENABLE ALWAYS the fence, and exempt only a session for which pg_replication_origin_session_is_setup() is
true. --always-fence changes the fence in that way by hand: the job gets 25006, and the reverse subscription still applies.
--control omits the setting.
"""
import sys

from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, wait_until

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    run_migrate("start", source, target)
    run_migrate("cutover", source, target)
    if "--always-fence" in sys.argv:
        source.execute_sql("""
            CREATE OR REPLACE FUNCTION migration.fence() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
                IF NOT pg_catalog.pg_replication_origin_session_is_setup() THEN RAISE 'fenced' USING ERRCODE = '25006'; END IF;
                RETURN NULL; END $$;
            ALTER TABLE payments ENABLE ALWAYS TRIGGER migration""")
    target.execute_sql("TRUNCATE payments; INSERT INTO payments VALUES (1)")
    check_equal("rows of the follower", wait_until(lambda: source.execute_sql("TABLE payments"), 10), [(1,)])
    result = source.try_sql(("" if IS_CONTROL else "SET session_replication_role = replica; ") + "INSERT INTO payments VALUES (2)")
    print("the job's insertion:", result)
    source.run_script(run_migrate("finish", source, target).stdout).check_returncode()
    check_equal("acknowledged payments", sorted(source.execute_sql("TABLE payments") + target.execute_sql("TABLE payments")),
                [(1,), (2,)] if result == 1 else [(1,)])
exit_with_result()
