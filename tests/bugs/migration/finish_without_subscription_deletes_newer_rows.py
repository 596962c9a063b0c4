"""The active PostgreSQL is restored and lacks a confirmed row. The operator drops the failed subscription. `finish` then prints "The target has
the current rows", and its script deletes the only copy without a confirmation.

Promise: O130; docs/migration.md (the script fails if the old side can have rows that the active one lacks).
Cause: CheckPublisherHistory returns kComplete without a subscription, before it checks the slot or the start time. --control keeps the subscription.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from restore_support import restore_backup, take_backup

with open_group() as source, open_postgresql() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    take_backup(target)
    target.execute_sql("INSERT INTO payments VALUES (1)")
    run_migrate("compare", source, target)
    restore_backup(target)
    if not IS_CONTROL:
        for statement in ("ALTER SUBSCRIPTION migration DISABLE", "ALTER SUBSCRIPTION migration SET (slot_name = NONE)", "DROP SUBSCRIPTION migration"):
            source.execute_sql(statement)
    script = run_migrate("finish", source, target).stdout
    print(script.splitlines()[0])
    source.run_script(script)
    check_equal("copies of the row", sum(len(side.execute_sql("TABLE payments")) for side in (source, target)), 1)
exit_with_result()
