# flags: open
"""A database has moved from A to B, and then from B to C, both under the default name. A repetition of the first migration's `finish`
(to print its cleanup script again, or with the old TALLYDB_MIGRATE_* variables) exits with 0 and drops the fence of the second one
on B. B and C then both accept debits of one account, and C's overwrites B's.

Promise: O123 (each step can be repeated), O129 (at most one side accepts writes).
Cause: FinishMigration (src/cli/migration_cutover.cc) skips all its checks if the subscriber is in kFinished, and then drops the
other side's publication and fence by name, although that side is in kPassive and subscribes to a third server.
--control gives the second migration another --name.
"""
from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate, wait_for_apply

DEBIT = "UPDATE accounts SET balance = balance - 100 WHERE id = 1 AND balance >= 100"

with open_group() as first, open_group() as second, open_group() as third:
    first.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
    for step in ("start", "cutover", "finish"):
        run_migrate(step, first, second)
    for step in ("start", "cutover"):
        run_migrate(step, second, third, *(["--name", "next"] if IS_CONTROL else []))
    try_migrate("finish", first, second)
    results = [side.try_sql(DEBIT) for side in (second, third)]
    print(f"debits on B and C: {results}; subscription of B: {wait_for_apply(second, third)}")
    check_equal("acknowledged debits of 100 from a balance of 100", results.count(1), 1)
exit_with_result()
