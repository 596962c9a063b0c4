"""Two tables of a split have different owners and a cycle of foreign keys. A DELETE trigger writes to an audit table on which both owners
have INSERT. The script of `finish` fails with 42501, on a group and on PostgreSQL.

Promise (migration.md): the deletes of the script "fire triggers, as the table's owner".
Cause: the delete of the cycle runs as a temporary role of SelectAccessRole, and so do its triggers. --control leaves both tables with one owner.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

with open_group() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE application; CREATE ROLE auditor")
    source.execute_sql("""GRANT CREATE ON SCHEMA public TO PUBLIC; SET ROLE application;
        CREATE TABLE deletions (id int PRIMARY KEY); GRANT INSERT ON deletions TO auditor;
        CREATE FUNCTION record_deletion() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.deletions VALUES (OLD.id); RETURN NULL; END';
        CREATE TABLE accounts (id int PRIMARY KEY, card_id int); CREATE TABLE cards (id int PRIMARY KEY REFERENCES accounts);
        ALTER TABLE accounts ADD FOREIGN KEY (card_id) REFERENCES cards; INSERT INTO accounts VALUES (1), (101); INSERT INTO cards VALUES (1), (101);
        CREATE TRIGGER audit AFTER DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION record_deletion()""")
    if not IS_CONTROL:
        source.execute_sql("ALTER TABLE cards OWNER TO auditor")
    run_migrate("start", source, target, "--table=accounts WHERE (id > 100)", "--table=cards WHERE (id > 100)")
    run_migrate("cutover", source, target)
    result = source.run_script(run_migrate("finish", source, target).stdout)
    check_equal("result of the script", (result.returncode, result.stderr), (0, ""))
exit_with_result()
