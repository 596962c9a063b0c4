# flags: long
"""The tables of a split have their owners' functions in an index, a check, a policy and statistics. No step runs one as a superuser.

Promise: S27 (a role has only its granted privileges).
Cause: PostgreSQL folds constant calls as the role that plans a query, and the steps queried the tables as the operator.
The function fails for a superuser, and also if it can become one. --control omits the functions.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

SCHEMA = """CREATE ROLE application; CREATE ROLE auditor; GRANT CREATE ON SCHEMA public TO application, auditor; SET ROLE application;
    CREATE FUNCTION get_offset() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
    CREATE TABLE accounts (id int PRIMARY KEY); GRANT REFERENCES ON accounts TO auditor; INSERT INTO accounts VALUES (1), (101);
    SET ROLE auditor; CREATE TABLE entries (id int PRIMARY KEY REFERENCES accounts); INSERT INTO entries VALUES (1), (101); RESET ROLE;"""
FUNCTION_USES = """CREATE INDEX ON {0} ((id + get_offset())); ALTER TABLE {0} ADD CHECK (id >= get_offset());
    ALTER TABLE {0} ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON {0} USING (id >= get_offset());"""
# The apply worker of PostgreSQL 15 is a superuser, and has another application_name.
GUARDED_FUNCTION = """CREATE OR REPLACE FUNCTION get_offset() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
    IF current_setting('application_name') <> 'tallydb migrate' THEN RETURN 1; END IF;
    BEGIN PERFORM set_config('role', 'none', true); EXCEPTION WHEN insufficient_privilege THEN NULL; END;
    IF (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = current_user) THEN RAISE 'called by a superuser'; END IF; RETURN 1; END$$"""
FILTERS = ["--existing-schema", "--table", "accounts WHERE (id > 100)", "--table", "entries WHERE (id > 100)"]

for is_postgresql_source in (True, False):
    with open_postgresql() as postgresql, open_group() as group:
        source, target = (postgresql, group) if is_postgresql_source else (group, postgresql)
        for side in (source, target):
            side.execute_sql(SCHEMA + ("" if IS_CONTROL else FUNCTION_USES.format("accounts") + FUNCTION_USES.format("entries")))
        target.execute_sql("DELETE FROM entries; DELETE FROM accounts")
        if not IS_CONTROL:
            postgresql.execute_sql("CREATE STATISTICS offsets ON (id + get_offset()) FROM accounts")
        for side in (source, target):
            side.execute_sql(GUARDED_FUNCTION)
        for step, *arguments in [("start", source, target, *FILTERS), ("compare", source, target), ("cutover", source, target),
                                 ("compare", source, target), ("cutover", target, source), ("finish", source, target)]:
            check_equal(f"exit code of {step}", try_migrate(step, *arguments).returncode, 0)
exit_with_result()
