"""In the subscription of PostgreSQL 15, a check function sets the password of the applier role. Its owner then logs in as that role, which can
write the tables of all owners.

Promise: S27; docs/migration.md (the role has no valid password).
Cause: each role can change its own password, and no event trigger fires for that. --control omits the statement.
"""
import psycopg

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, wait_until

with open_group() as source, open_postgresql() as target:
    for side in (source, target):
        side.execute_sql("""CREATE ROLE application; GRANT CREATE ON SCHEMA public TO PUBLIC; CREATE TABLE reports (id int PRIMARY KEY);
            SET ROLE application; CREATE TABLE accounts (id int PRIMARY KEY)""")
    run_migrate("start", source, target, "--existing-schema")
    target.execute_sql(f"""SET ROLE application; CREATE FUNCTION check_account() RETURNS boolean LANGUAGE plpgsql AS $$BEGIN
        {"" if IS_CONTROL else "ALTER ROLE SESSION_USER PASSWORD 'test';"} RETURN true; END$$; ALTER TABLE accounts ADD CHECK (check_account())""")
    source.execute_sql("INSERT INTO accounts VALUES (1)")
    assert wait_until(lambda: target.execute_sql("SELECT 1 FROM accounts"))
    [(role_name,)] = target.execute_sql("SELECT subowner::regrole::text FROM pg_subscription")
    with target.server.stop_temporarily() as data_directory:
        rules_path = data_directory / "pg_hba.conf"
        rules_path.write_text(f"host all {role_name} 127.0.0.1/32 scram-sha-256\n" + rules_path.read_text())
    try:
        target.connect(user=role_name, password="test").close()
        message = ""
    except psycopg.OperationalError as error:
        message = str(error)
    check_equal("whether the login is refused", "password authentication failed" in message, True)
exit_with_result()
