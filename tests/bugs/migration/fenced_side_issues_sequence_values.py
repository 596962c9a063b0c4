# flags: open
"""After a cutover, `nextval` still succeeds on the fenced side, and returns the values that the target also returns. A client that
allocates ids before its INSERT, as Hibernate does, thus brings a used id to the target when it is redirected.

Promise: O129 (at most one side accepts writes; on the other, each write fails with 25006). In a read-only transaction or on a
replica, `nextval` fails with 25006.
Cause: MigrationSide::SetFence (src/cli/migration_side.cc) fences only tables, and CopySequences copies the exact value.
--control calls `nextval` of the source before the cutover.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

QUERY = "SELECT nextval('transfers_id_seq')"

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE transfers (id bigserial PRIMARY KEY); INSERT INTO transfers DEFAULT VALUES")
    run_migrate("start", source, target)
    if IS_CONTROL:
        source_result = source.try_sql(QUERY)
    run_migrate("cutover", source, target)
    if not IS_CONTROL:
        source_result = source.try_sql(QUERY)
    target_result = target.execute_sql(QUERY)
    check_equal(f"the source's {source_result} equals the target's {target_result}", source_result == target_result, False)
exit_with_result()
