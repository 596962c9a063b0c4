"""In the subscription of PostgreSQL 15, a check function of one owner takes the objects of another with REASSIGN OWNED, and sets that role's
password. Both changes outlast `finish`.

Promise: S27; docs/migration.md ("a role without a password that cannot run DDL").
Cause: the role is a member of all owners, and no event trigger fires for REASSIGN OWNED or ALTER ROLE. --control omits these statements.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, wait_until

STATEMENTS = """ALTER ROLE SESSION_USER PASSWORD 'test'; SET ROLE auditor; ALTER ROLE auditor PASSWORD 'test'; RESET ROLE;
    REASSIGN OWNED BY auditor TO application;"""

with open_group() as source, open_postgresql() as target:
    for side in (source, target):
        side.execute_sql("""CREATE ROLE application; CREATE ROLE auditor LOGIN; GRANT CREATE ON SCHEMA public TO PUBLIC;
            SET ROLE auditor; CREATE TABLE reports (id int PRIMARY KEY); SET ROLE application; CREATE TABLE accounts (id int PRIMARY KEY)""")
    run_migrate("start", source, target, "--existing-schema")
    target.execute_sql(f"""SET ROLE application; CREATE FUNCTION check_account() RETURNS boolean LANGUAGE plpgsql AS $$BEGIN
        {"" if IS_CONTROL else STATEMENTS} RETURN true; EXCEPTION WHEN insufficient_privilege THEN RETURN true; END$$;
        ALTER TABLE accounts ADD CHECK (check_account())""")
    source.execute_sql("INSERT INTO accounts VALUES (1)")
    assert wait_until(lambda: target.execute_sql("SELECT 1 FROM accounts"))
    query = "SELECT rolname FROM pg_authid WHERE rolpassword IS NOT NULL AND (rolname = 'auditor' OR rolname LIKE '%\\_sub')"
    check_equal("roles that have got a password", target.execute_sql(query), [])
    run_migrate("finish", source, target)
    check_equal("owner of reports after finish", target.execute_sql("SELECT tableowner FROM pg_tables WHERE tablename = 'reports'"), [("auditor",)])
exit_with_result()
