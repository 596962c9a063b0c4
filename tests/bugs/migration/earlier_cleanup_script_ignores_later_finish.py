"""`finish` has printed a script. The active side is then restored and lacks a row. That script must fail after a repeated `finish` has found the
difference, and also without one once its deadline has passed.

Promise: O130; docs/migration.md (Finish).
Cause: the script had the result of the comparison in its text, and no deadline. --control omits the restore and the expiry.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from restore_support import restore_backup, take_backup

with open_group() as source, open_postgresql() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    take_backup(target)
    target.execute_sql("INSERT INTO payments VALUES (1)")
    script = run_migrate("finish", source, target).stdout
    if not IS_CONTROL:
        restore_backup(target)
        # The record that the old side has 301 s later.
        source.execute_sql("""DO $$DECLARE stored jsonb := obj_description('migration'::regnamespace, 'pg_namespace')::jsonb; BEGIN
            EXECUTE format('COMMENT ON SCHEMA migration IS %L', stored || jsonb_build_object(
                'cleanup_deadline', (stored ->> 'cleanup_deadline')::bigint - 301)); END$$""")
        check_equal("whether the expired script is refused", "repeat finish" in source.run_script(script).stderr, True)
    run_migrate("finish", source, target)
    check_equal("exit code of the earlier script", source.run_script(script).returncode, 0 if IS_CONTROL else 3)
    check_equal("copies of the row", sum(len(side.execute_sql("TABLE payments")) for side in (source, target)), 1)
exit_with_result()
