# flags: open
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
    source.execute_sql("TRUNCATE batches" + ("" if IS_CONTROL else " RESTART IDENTITY"))
    run_migrate("compare", source, target)
    check_equal("SQLSTATE of nextval on the follower", str(target.try_sql("SELECT nextval('batches_id_seq')"))[:5], "2200H")
exit_with_result()
