# flags: open
"""A valid TRUNCATE of a table together with a partitioned table that references it disables the subscription of a migration:
"cannot truncate a table referenced in a foreign key constraint". SKIP would keep the rows. PostgreSQL's subscriber fails too.

Promise: S159 (a subscription checks no foreign keys), S155.
Cause: the stream names only the partitions, and ApplySession::TruncateTables (src/sql/session/apply/apply_session.cc) runs an
ordinary TRUNCATE, which requires the partitioned parent in its list. --control does not partition the referencing table.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, wait_for_apply

PARTITIONING = "" if IS_CONTROL else "PARTITION BY RANGE (id); CREATE TABLE payouts_0 PARTITION OF payouts DEFAULT"

with open_group() as source, open_group() as target:
    source.execute_sql(f"""CREATE TABLE batches (id int PRIMARY KEY);
        CREATE TABLE payouts (id int PRIMARY KEY, batch_id int REFERENCES batches) {PARTITIONING};
        INSERT INTO batches VALUES (1); INSERT INTO payouts VALUES (1, 1)""")
    run_migrate("start", source, target)
    source.execute_sql("TRUNCATE batches, payouts")
    check_equal("state and error", wait_for_apply(target, source), ("streaming", None))
    check_equal("rows of the target", target.execute_sql("SELECT id FROM batches UNION ALL SELECT id FROM payouts"), [])
exit_with_result()
