"""TRUNCATE ... RESTART IDENTITY on the active side also restarts the follower's fenced sequence. Both sides then issue the same values.

Promise: docs/migration.md (the sequences of the fenced side "are at their limits, so `nextval` fails with 2200H"). The fix of
fenced_side_issues_sequence_values is incomplete.
Cause: the fence of a sequence is only its value (FenceSequences, src/cli/migration_sequences.cc), and the appliers of a group and of
PostgreSQL replay RESTART IDENTITY. --control omits RESTART IDENTITY.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE batches (id serial PRIMARY KEY); INSERT INTO batches DEFAULT VALUES")
    run_migrate("start", source, target)
    for active, follower in [(source, target), (target, source)]:
        active.execute_sql("TRUNCATE batches" + ("" if IS_CONTROL else " RESTART IDENTITY"))
        run_migrate("compare", active, follower)
        check_equal("SQLSTATE of nextval on the follower", str(follower.try_sql("SELECT nextval('batches_id_seq')"))[:5], "2200H")
        run_migrate("cutover", active, follower)
        check_equal("first value of the new active side", follower.try_sql("SELECT nextval('batches_id_seq') < 5"), [(True,)])
exit_with_result()
