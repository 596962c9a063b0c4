"""Two tables of a split have different owners and a cycle of foreign keys. Their DELETE trigger can use each schema, table, sequence and
function that both owners can, and no other, on a group and on PostgreSQL.

Promise: S27 (a role has only its granted privileges); docs/migration.md (the temporary role).
Cause: the temporary role had privileges on only the tables of the cycle. --control omits the trigger.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

ROLES = "CREATE ROLE application; CREATE ROLE auditor; GRANT CREATE ON SCHEMA public TO PUBLIC;"
TABLES = """SET ROLE application;
    CREATE TABLE accounts (id int PRIMARY KEY, card_id int); CREATE TABLE cards (id int PRIMARY KEY REFERENCES accounts);
    ALTER TABLE accounts ADD FOREIGN KEY (card_id) REFERENCES cards; RESET ROLE; ALTER TABLE cards OWNER TO auditor;"""
AUDIT = """CREATE SCHEMA audit; CREATE TABLE audit."Deletions" (id serial, account_id int);
    CREATE TABLE audit.salaries (id int); CREATE TABLE audit.cases (id int); ALTER TABLE audit.cases ENABLE ROW LEVEL SECURITY;
    CREATE FUNCTION audit.negate(int) RETURNS int LANGUAGE sql AS 'SELECT -$1'; REVOKE ALL ON FUNCTION audit.negate(int) FROM PUBLIC;
    GRANT USAGE ON SCHEMA audit TO application, auditor; GRANT EXECUTE ON FUNCTION audit.negate(int) TO application, auditor;
    GRANT INSERT ON audit."Deletions" TO application, auditor; GRANT USAGE ON SEQUENCE audit."Deletions_id_seq" TO application, auditor;
    GRANT SELECT ON audit.cases TO application, auditor; GRANT SELECT ON audit.salaries TO auditor;
    CREATE FUNCTION record_deletion() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        ASSERT NOT has_table_privilege('audit.salaries', 'SELECT') AND NOT has_table_privilege('audit.cases', 'SELECT')
            AND NOT has_table_privilege('audit."Deletions"', 'DELETE');
        INSERT INTO audit."Deletions" (account_id) VALUES (audit.negate(OLD.id)); RETURN NULL; END$$;"""
TRIGGER = "CREATE TRIGGER audit AFTER DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION record_deletion();"

for open_source in (open_group, open_postgresql):
    with open_source() as source, open_group() as target:
        target.execute_sql(ROLES + TABLES)
        source.execute_sql(ROLES + TABLES + AUDIT + ("" if IS_CONTROL else TRIGGER)
                           + "INSERT INTO accounts VALUES (1), (101); INSERT INTO cards VALUES (1), (101)")
        run_migrate("start", source, target, "--existing-schema", "--table=accounts WHERE (id > 100)", "--table=cards WHERE (id > 100)")
        run_migrate("cutover", source, target)
        result = source.run_script(run_migrate("finish", source, target).stdout)
        check_equal("result of the script", (result.returncode, result.stderr), (0, ""))
        check_equal("audit rows", source.execute_sql('SELECT account_id FROM audit."Deletions"'), [] if IS_CONTROL else [(-101,)])
exit_with_result()
