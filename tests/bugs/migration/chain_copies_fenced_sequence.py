"""A migration whose source follows another side copies the definition of a fenced sequence, which has lost CYCLE.

Promise: `start` copies the schema (O123).
Cause: CopySchema (src/cli/migration_start.cc) removed the fence of the tables from the dump, but not that of the sequences.
--control cuts over to the second side first.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

with open_group() as first, open_group() as second, open_group() as third:
    first.execute_sql("CREATE SEQUENCE trace_numbers START 7 MAXVALUE 99 CYCLE; CREATE TABLE payments (id int PRIMARY KEY)")
    run_migrate("start", first, second)
    if IS_CONTROL:
        run_migrate("cutover", first, second)
    run_migrate("start", second, third, "--name", "chain")
    run_migrate("cutover", first, second)
    run_migrate("cutover", second, third, "--name", "chain")
    check_equal("START and CYCLE", third.execute_sql("SELECT seqstart, seqcycle FROM pg_sequence"), [(7, True)])
exit_with_result()
