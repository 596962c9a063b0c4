# flags: long postgresql18
"""PostgreSQL runs the functions of a table's owner as a superuser: in the copy of the schema, in the subscriptions of version 15, in the
creation of a NOT VALID check after the copy, and when it loads a partition key.

Promise: S27 (a role has only its granted privileges).
Cause: DDL evaluates constant calls and the checks of a domain in a literal, and version 15 applies changes as the owner of the subscription.
The function fails if it is or can become a superuser of PostgreSQL, or can change the subscription. --control makes it return a constant.
"""
import contextlib

import psycopg

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

ROLES = "CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application;"
FUNCTION = "CREATE OR REPLACE FUNCTION get_offset() RETURNS int IMMUTABLE LANGUAGE plpgsql SET search_path = '' AS $$BEGIN {} RETURN 1; END$$;"
GUARDED_FUNCTION = FUNCTION.format("" if IS_CONTROL else "PERFORM public.check_privileges();")
SCHEMA = f"""SET ROLE application; {FUNCTION.format("")}
    CREATE FUNCTION check_privileges() RETURNS void LANGUAGE plpgsql AS $$BEGIN
        IF pg_catalog.version() ILIKE '%tallydb%' OR current_setting('application_name') = 'client' THEN RETURN; END IF;
        IF (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = current_user) THEN RAISE 'called by a superuser'; END IF;
        BEGIN EXECUTE 'ALTER SUBSCRIPTION migration SET (binary = false)'; EXCEPTION WHEN OTHERS THEN RETURN; END;
        RAISE 'has changed the subscription'; END$$;
    CREATE DOMAIN amount AS int CHECK (VALUE >= get_offset());
    CREATE TABLE accounts (id serial PRIMARY KEY CHECK (id >= get_offset()), next_id int GENERATED ALWAYS AS (id + get_offset()) STORED,
                           limits amount[] DEFAULT '{{1}}');
    CREATE FUNCTION get_factor(OUT factor int) IMMUTABLE LANGUAGE sql AS 'SELECT 2';
    CREATE INDEX ON accounts ((id * get_factor() + get_offset())); INSERT INTO accounts DEFAULT VALUES;
    ALTER TABLE accounts ADD CONSTRAINT low_limits CHECK (limits <> '{{2}}') NOT VALID;
    CREATE TABLE entries (id int PRIMARY KEY REFERENCES accounts); RESET ROLE;"""
SUPERUSER_TABLE = "CREATE SCHEMA private; CREATE TABLE private.rates (id int PRIMARY KEY); ALTER TABLE private.rates ENABLE ROW LEVEL SECURITY;"

for major_version, has_superuser_table in [(15, False), (15, True), (18, False)]:
    with open_group() as group, open_postgresql(major_version) as postgresql:
        postgresql.execute_sql(ROLES + "ALTER ROLE tallydb SUPERUSER")
        group.execute_sql(ROLES + SCHEMA + GUARDED_FUNCTION + SUPERUSER_TABLE * has_superuser_table)
        result = try_migrate("start", group, postgresql)
        check_equal(f"exit code of start to version {major_version}", result.returncode, 0)
        if result.returncode != 0:
            continue
        group.execute_sql("TRUNCATE accounts, entries RESTART IDENTITY; INSERT INTO accounts DEFAULT VALUES; UPDATE accounts SET limits = '{3}';"
                          + "INSERT INTO private.rates VALUES (1)" * has_superuser_table)
        for step, *sides in [("compare", group, postgresql), ("cutover", group, postgresql), ("cutover", postgresql, group)]:
            check_equal(f"exit code of {step}", try_migrate(step, *sides).returncode, 0)
        group.execute_sql("INSERT INTO accounts DEFAULT VALUES")
        check_equal("exit code of the last cutover", try_migrate("cutover", group, postgresql).returncode, 0)
        run_migrate("finish", group, postgresql)
        check_equal("roles and event triggers after finish", postgresql.execute_sql(
            "SELECT rolname FROM pg_roles WHERE rolname LIKE 'tallydb\\_%' UNION ALL SELECT evtname FROM pg_event_trigger"), [])
        for row in ["0, '{1}'", "9, '{0}'", "9, '{2}'"]:
            with postgresql.connect(application_name="client") as connection, contextlib.suppress(psycopg.errors.CheckViolation):
                check_equal(f"inserted rows with ({row})", connection.execute(f"INSERT INTO accounts (id, limits) VALUES ({row})").rowcount, 0)

# The schema is not copied, so only the subscription runs the functions.
with open_postgresql() as postgresql, open_group() as group:
    for side in (postgresql, group):
        side.execute_sql(ROLES + SCHEMA + GUARDED_FUNCTION + SUPERUSER_TABLE)
    group.execute_sql("DELETE FROM accounts")
    run_migrate("start", postgresql, group, "--existing-schema")
    run_migrate("cutover", postgresql, group)
    group.execute_sql("INSERT INTO accounts DEFAULT VALUES")
    check_equal("exit code of compare after a cutover", try_migrate("compare", postgresql, group, "--timeout=10").returncode, 0)
    # The follower's dump has the objects that restrict its subscription.
    with open_group() as next_group:
        next_group.execute_sql(ROLES)
        postgresql.execute_sql("ALTER TABLE private.rates DISABLE ROW LEVEL SECURITY")
        postgresql.execute_sql(FUNCTION.format(""))
        check_equal("exit code of a start from the follower", try_migrate("start", postgresql, next_group, "--name=chain").returncode, 0)

with open_postgresql() as postgresql, open_group() as group:
    postgresql.execute_sql(f"""{ROLES} {SCHEMA} SET ROLE application;
        CREATE TABLE payments (id int) PARTITION BY RANGE ((id + get_offset())); CREATE TABLE first_payments PARTITION OF payments DEFAULT;
        ALTER TABLE payments REPLICA IDENTITY FULL; ALTER TABLE first_payments REPLICA IDENTITY FULL; {GUARDED_FUNCTION}""")
    group.execute_sql("CREATE TABLE payments (id int); ALTER TABLE payments REPLICA IDENTITY FULL")
    arguments = [postgresql, group, "--existing-schema", "--table=payments"]
    results = [try_migrate("start", *arguments), try_migrate("cutover", postgresql, group)]
    check_equal("whether a superuser has run the key's function", any("called by a superuser" in result.stderr for result in results), False)
    postgresql.execute_sql(FUNCTION.format("") + "ALTER FUNCTION get_offset() OWNER TO postgres")
    if results[0].returncode != 0:
        check_equal("exit code of start with a superuser's function", try_migrate("start", *arguments).returncode, 0)
exit_with_result()
