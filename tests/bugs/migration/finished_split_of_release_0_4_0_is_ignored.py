# flags: long 0.4.0
"""Release 0.4.0 has cut over and finished a split, whose cleanup script has not run. The current `migrate` then moves the whole source to a
third group. It copies the outdated rows without their fence, so two groups accept writes to one account, and the third has an old balance.

Promise: docs/migration.md ("Rows that another migration has fenced on that side, also a finished one whose script has not run"), O129.
Cause: the record of 0.4.0 is only a state, so its `tables` are empty, and CheckOtherMigrations (src/cli/migration_checks.cc) finds no
conflict. CopySchema drops the copied fence. --control runs the split with the current `migrate`, and `start` then refuses the move.
"""
import os

import migration_support
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

WITHDRAWAL = "UPDATE accounts SET balance = balance - 100 WHERE id = 200"

with open_group() as source, open_group() as first, open_group() as second:
    source.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0)); INSERT INTO accounts VALUES (1, 100), (200, 100)")
    migration_support.EXECUTABLE = os.environ["TALLYDB" if IS_CONTROL else "TALLYDB_0_4_0"]
    run_migrate("start", source, first, "--name", "upper", "--table", "accounts WHERE (id > 100)")
    for step in ("cutover", "finish"):
        run_migrate(step, source, first, "--name", "upper")
    migration_support.EXECUTABLE = os.environ["TALLYDB"]
    if try_migrate("start", source, second).returncode == 0:
        try_migrate("cutover", source, second)
    check_equal("groups that pay out the balance of account 200", sum(group.try_sql(WITHDRAWAL) == 1 for group in (source, first, second)), 1)
exit_with_result()
