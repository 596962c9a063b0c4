"""After a split, the two groups take alternate ids. If one of them is then moved with --existing-schema into tables from the
application's own DDL, `cutover` exits with 0 and the new group issues the ids of the other half.

Promise: a split shares no ids; a cutover "copies the sequences" (O128); `start` refuses what it cannot move safely.
Cause: TransferSequences (src/cli/migration_sequences.cc) copies last_value but not the increment, which the split itself has changed, and
MatchSequences compares only the signs of the increments. --control lets `start` copy the schema.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

SCHEMA = "CREATE TABLE transfers (tenant int, id bigserial, PRIMARY KEY (tenant, id))"
INSERT = "INSERT INTO transfers (tenant) SELECT {} FROM generate_series(1, 10) RETURNING id"

with open_group() as first, open_group() as second, open_group() as third:
    first.execute_sql(";".join([SCHEMA, INSERT.format(1), INSERT.format(2)]))
    run_migrate("start", first, second, "--table", "transfers WHERE (tenant = 2)")
    run_migrate("cutover", first, second)
    assert first.run_script(run_migrate("finish", first, second).stdout).returncode == 0
    if not IS_CONTROL:
        third.execute_sql(SCHEMA)
    options = [] if IS_CONTROL else ["--existing-schema"]
    if try_migrate("start", second, third, *options).returncode == 0 and try_migrate("cutover", second, third).returncode == 0:
        shared_ids = set(first.execute_sql(INSERT.format(1))) & set(third.execute_sql(INSERT.format(2)))
        check_equal("ids that both groups have issued", sorted(shared_ids), [])
exit_with_result()
