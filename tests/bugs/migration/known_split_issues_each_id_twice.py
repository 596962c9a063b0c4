# flags: open
"""Known (docs/migration.md, "Split a group"): after the manual's split and its cleanup, both groups give the same ids to different transfers.

Promise: S25 (a sequence repeats no value), with the limit of O132.
Cause: CopySequences (src/cli/migration_cutover.cc) gives the target the source's value, and changes neither side's range.
A safe default: with a row filter, divide the remaining range at the cutover (MAXVALUE on the source, RESTART above it on the target).
--control divides the range by hand.
"""
from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

with open_group() as source, open_group() as target:
    source.execute_sql("CREATE TABLE transfers (id bigserial PRIMARY KEY, debit_id int); ALTER TABLE transfers REPLICA IDENTITY FULL; "
                       "INSERT INTO transfers (debit_id) VALUES (1), (101)")
    run_migrate("start", source, target, "--table", "transfers WHERE (debit_id > 100)")
    run_migrate("cutover", source, target)
    source.run_script(run_migrate("finish", source, target).stdout).check_returncode()
    if IS_CONTROL:
        target.execute_sql("ALTER SEQUENCE transfers_id_seq RESTART 1000000000")
    source_ids, target_ids = ({*side.execute_sql(f"INSERT INTO transfers (debit_id) SELECT {debit_id} FROM generate_series(1, 100) RETURNING id")}
                              for side, debit_id in ((source, 1), (target, 101)))
    check_equal("ids that both groups have issued", len(source_ids & target_ids), 0)
exit_with_result()
