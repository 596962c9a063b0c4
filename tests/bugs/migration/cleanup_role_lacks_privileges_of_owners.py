"""A split of PostgreSQL has two tables with different owners and a foreign key. An index calls a SQL function that names a helper in another
schema, which both owners may use. The script of `finish` fails with "permission denied for schema", so the old side keeps its rows and its fence.

Promise (migration.md): the script deletes the moved rows and lifts the fence.
Cause: SelectAccessRole grants the temporary role USAGE on only the schemas of the tables, and PostgreSQL inlines the function as that role.
--control gives both tables one owner.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE application; CREATE ROLE auditor")
    source.execute_sql("""GRANT CREATE ON SCHEMA public TO PUBLIC; CREATE SCHEMA helpers AUTHORIZATION application;
        GRANT USAGE ON SCHEMA helpers TO auditor; SET ROLE application;
        CREATE FUNCTION helpers.fold_case(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
        CREATE FUNCTION helpers.normalize_name(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT helpers.fold_case($1)';
        CREATE TABLE accounts (id int PRIMARY KEY, name text); CREATE INDEX ON accounts (helpers.normalize_name(name));
        CREATE TABLE entries (id int PRIMARY KEY REFERENCES accounts);
        INSERT INTO accounts VALUES (1, 'a'), (101, 'b'); INSERT INTO entries VALUES (1), (101)""")
    source.execute_sql("""CREATE SCHEMA private AUTHORIZATION auditor;
        CREATE FUNCTION check_usage() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN ASSERT current_user = 'auditor' OR NOT has_schema_privilege('private', 'USAGE'); RETURN NULL; END$$;
        CREATE TRIGGER check_usage AFTER DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION check_usage()""")
    if not IS_CONTROL:
        source.execute_sql("ALTER TABLE entries OWNER TO auditor")
    run_migrate("start", source, target, "--accept-byte-order", "--table=accounts WHERE (id > 100)", "--table=entries WHERE (id > 100)")
    run_migrate("cutover", source, target)
    result = source.run_script(run_migrate("finish", source, target).stdout)
    check_equal("result of the script", (result.returncode, result.stderr), (0, ""))
    check_equal("remaining rows", source.execute_sql("SELECT id FROM accounts"), [(1,)])
exit_with_result()
