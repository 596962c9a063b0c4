# flags: open
"""A table has a trigger with the name of the migration (here `--name ledger`). The fence silently replaces it on both sides, and `finish`
drops it. Every step exits with 0, and later payments get no ledger row.

Promise: O123, O124 (the schema is copied), O131 (`finish` drops only the migration's objects).
Cause: MigrationSide::SetFence (src/cli/migration_side.cc) runs CREATE OR REPLACE TRIGGER with the names NAME and NAME_row. Only a
schema of that name is refused, by FetchState.
--control uses another --name.
"""
from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

NAME = ["--name", "other" if IS_CONTROL else "ledger"]

with open_postgresql() as source, open_group() as target:
    source.execute_sql("""
        CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE ledger (payment_id int PRIMARY KEY);
        CREATE FUNCTION post_payment() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO public.ledger VALUES (NEW.id); RETURN NULL; END';
        CREATE TRIGGER ledger AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION post_payment()""")
    result = try_migrate("start", source, target, *NAME)
    if result.returncode != 0:
        assert not IS_CONTROL and "trigger" in result.stderr, result.stderr
        exit_with_result()
    run_migrate("cutover", source, target, *NAME)
    run_migrate("finish", source, target, *NAME)
    target.execute_sql("INSERT INTO payments VALUES (1)")
    check_equal("ledger rows of a payment after the migration", target.execute_sql("TABLE ledger"), [(1,)])
exit_with_result()
