"""A row trigger records each change of `accounts` in a table with a `bigserial` key, and both tables move. The script of `finish` fails with
2200H in every run, so the old side keeps its rows and its fence.

Promise: O131 (the script deletes the rows and the fence; its deletes fire triggers).
Cause: FormatDeletionTransaction (src/cli/migration_finish.cc) releases the fenced sequences only after the deletes, whose trigger calls
`nextval` of a sequence that is at its limit. --control omits DELETE from the events of the trigger.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

with open_group() as source, open_group() as target:
    source.execute_sql(f"""CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
        CREATE TABLE audit (id bigserial PRIMARY KEY, account_id int, operation text);
        CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO audit (account_id, operation) VALUES (coalesce(NEW.id, OLD.id), TG_OP); RETURN NULL; END';
        CREATE TRIGGER record_change AFTER INSERT OR UPDATE {'' if IS_CONTROL else 'OR DELETE'} ON accounts
            FOR EACH ROW EXECUTE FUNCTION record_change();
        INSERT INTO accounts VALUES (1, 100)""")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    check_equal("errors of the cleanup script", source.run_script(run_migrate("finish", source, target).stdout).stderr, "")
    check_equal("rows on the old side", source.execute_sql("SELECT id FROM accounts UNION ALL SELECT id FROM audit"), [])
exit_with_result()
