# flags: open
"""After `migrate finish` of a split has failed once, its repetition prints a cleanup script that drops the fence but deletes
no row. Both groups then have the moved accounts and accept debits of them.

Promise: O123, O129, O131 (each step can be repeated; the output deletes the old rows and the fence; at most one side accepts writes).
Cause: FinishMigration (src/cli/migration_cutover.cc) reads the tables and filters from the publication, and drops that
before DropFence, whose lock_timeout of 1 s expires behind any open transaction of the new side. The repetition has no
publication, so `remaining` is empty. A killed command or a lost output has the same result.
--control omits the open transaction.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

NAME = ["--name", "upper"]

with open_group() as source, open_group() as target:
    source.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint CHECK (balance >= 0)); "
                       "INSERT INTO accounts SELECT generate_series(1, 200), 100")
    run_migrate("start", source, target, *NAME, "--table", "accounts WHERE (id > 100)")
    run_migrate("cutover", source, target, *NAME)
    with target.connect() as report_connection:
        if not IS_CONTROL:
            report_connection.execute("BEGIN; SELECT sum(balance) FROM accounts")
        result = try_migrate("finish", source, target, *NAME)
    if result.returncode != 0:
        result = run_migrate("finish", source, target, *NAME)
    cleanup = source.run_script(result.stdout)
    assert cleanup.returncode == 0, cleanup.stderr
    check_equal("sum of both groups",
                sum(side.execute_sql("SELECT sum(balance) FROM accounts")[0][0] for side in (source, target)), 20000)
    debit_results = [side.try_sql("UPDATE accounts SET balance = balance - 100 WHERE id = 150") for side in (source, target)]
    check_equal("groups that debit account 150", debit_results.count(1), 1)
exit_with_result()
