# flags: open long
"""The moved rows of a split exceed max_transaction_size_mb as deletions. The cleanup script fails with 54000 in every run, so the fence and its
row triggers, which prevent escrow updates, remain. This script lowers the limit; the default of 2,048 MB is far below half of a 2 TB group.

Promise: O131, O132, B4.
Cause: FormatDeletionTransaction (src/cli/migration_finish.cc) deletes all rows in one transaction. The manual does not say that the operator
can first delete them in batches. --control keeps the default limit.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

with open_group(max_transaction_size_mb=2048 if IS_CONTROL else 8) as source, open_group() as target:
    source.execute_sql("CREATE TABLE transfers (id bigserial PRIMARY KEY, amount bigint)")
    for _ in range(12):
        source.execute_sql("INSERT INTO transfers (amount) SELECT generate_series(1, 50000)")
    run_migrate("start", source, target, "--table", "transfers WHERE (id > 100)")
    run_migrate("cutover", source, target)
    check_equal("errors of the cleanup script", source.run_script(run_migrate("finish", source, target).stdout).stderr, "")
exit_with_result()
