"""A BEFORE DELETE trigger closes an account instead of deleting it. After a split, the cleanup script exits with 0 and lifts the fence, although
the moved account remains on the source. Both groups then pay out its balance.

Promise: O129 (at most one side accepts writes), O131 (the script deletes the rows and the fence).
Cause: FormatDeletionTransaction (src/cli/migration_finish.cc) stores are_rows_deleted without checking that no moved row remains. A trigger
that returns NULL, as one of an append-only ledger can, has the same effect. --control omits the trigger.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

WITHDRAWAL = "UPDATE accounts SET balance = balance - 100 WHERE id = 200"

with open_group() as source, open_group() as target:
    source.execute_sql("""CREATE TABLE accounts (id int PRIMARY KEY, balance bigint CHECK (balance >= 0), closed_at timestamptz);
        INSERT INTO accounts VALUES (1, 100), (200, 100);
        CREATE FUNCTION close_account() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN UPDATE accounts SET closed_at = now() WHERE id = OLD.id; RETURN NULL; END'""")
    if not IS_CONTROL:
        source.execute_sql("CREATE TRIGGER close_account BEFORE DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION close_account()")
    run_migrate("start", source, target, "--table", "accounts WHERE (id > 100)")
    run_migrate("cutover", source, target)
    print("exit code of the cleanup script:", source.run_script(run_migrate("finish", source, target).stdout).returncode)
    check_equal("groups that pay out the balance of account 200", sum(side.try_sql(WITHDRAWAL) == 1 for side in (source, target)), 1)
exit_with_result()
