# flags: open
"""After a return (or a cutover that failed after its fence), the old target is lost. The operator drops its slot, and starts the
migration again with an empty target, which `start` permits. The schema copy fails with `schema "migration" does not exist`.

Promise: O123 (each step can be repeated), O124, O130 (a new migration follows a lost slot).
Cause: CopySchema (src/cli/migration_start.cc) excludes the fence's schema from the dump, but not the disabled triggers that
call its function.
--control omits the cutover and the return.
"""
from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

with open_postgresql() as source, open_group() as first_target, open_group() as second_target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments SELECT generate_series(1, 100)")
    run_migrate("start", source, first_target)
    if not IS_CONTROL:
        run_migrate("cutover", source, first_target)
        run_migrate("cutover", first_target, source)
    first_target.execute_sql("DROP SUBSCRIPTION migration")
    result = try_migrate("start", source, second_target)
    check_equal("start fails in the schema copy", "psql has failed" in result.stderr, False)
exit_with_result()
