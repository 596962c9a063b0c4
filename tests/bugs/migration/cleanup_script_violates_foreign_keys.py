# flags: open
"""The script that `migrate finish` prints fails with 23503 whenever a referenced table sorts before its referencing one, as in the
manual's split of `accounts` and `transfers`. It has no transaction, so without ON_ERROR_STOP it then drops the fence of the
remaining rows.

Promise: O131 (the output is a SQL script that deletes the old rows and the fence).
Cause: FinishMigration (src/cli/migration_cutover.cc) prints one DELETE for each table in alphabetical order.
--control omits the foreign key.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

NAME = ["--name", "upper"]

with open_group() as source, open_group() as target:
    source.execute_sql(f"""CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 200);
        CREATE TABLE transfers (id int PRIMARY KEY, debit_id int {'' if IS_CONTROL else 'REFERENCES accounts'});
        INSERT INTO transfers VALUES (1, 1), (2, 150); ALTER TABLE transfers REPLICA IDENTITY FULL""")
    run_migrate("start", source, target, *NAME, "--table", "accounts WHERE (id > 100)", "--table", "transfers WHERE (debit_id > 100)")
    run_migrate("cutover", source, target, *NAME)
    print(source.run_script(run_migrate("finish", source, target, *NAME).stdout).stderr)
    check_equal("rows of the old group after the cleanup", source.execute_sql(
        "SELECT (SELECT count(*) FROM accounts), (SELECT count(*) FROM transfers)"), [(100, 1)])
exit_with_result()
