"""A function of an ordinary role's materialized view leaves a trigger or cursor that runs as a superuser.

Trigger: the superuser runs REFRESH while its transaction has a deferred check or an open cursor. The function
removes that with SET CONSTRAINTS or CLOSE ALL, and adds its own.
Cause: RestrictedOperation::Finish (src/sql/session/restricted_operation.h) compares only the counts.
--control runs REFRESH in an empty transaction. The script also passes with --postgresql.
"""
from access_support import IS_CONTROL, execute_checked, exit_with_failures, start_server

BODIES_BY_PRECEDING_STATEMENT = {
    "INSERT INTO postings VALUES (1)":
        "SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED; INSERT INTO tenant.events VALUES (1)",
    "DECLARE numbers CURSOR FOR SELECT 1":
        "EXECUTE 'CLOSE ALL'; EXECUTE 'DECLARE roles CURSOR WITH HOLD FOR SELECT tenant.record_role()'"}

failures = []
with start_server() as node:
    tenant, administrator = node.connect_as_new_role("tenant"), node.connect()
    execute_checked(administrator, """CREATE SCHEMA tenant AUTHORIZATION tenant;
        CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
        CREATE TABLE postings (account_id int REFERENCES accounts INITIALLY DEFERRED)""")
    execute_checked(tenant, """CREATE TABLE events (id int); CREATE TABLE callers (role_name name);
        CREATE FUNCTION record_role() RETURNS int LANGUAGE sql
            AS 'INSERT INTO tenant.callers VALUES (current_user) RETURNING 1';
        CREATE FUNCTION handle_event() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM tenant.record_role(); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER handle_event AFTER INSERT ON events INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION handle_event()""")
    for statement, body in BODIES_BY_PRECEDING_STATEMENT.items():
        execute_checked(tenant, f"""DELETE FROM callers;
            CREATE OR REPLACE FUNCTION compute_total() RETURNS int LANGUAGE plpgsql
                AS $$ BEGIN {body}; RETURN 1; END $$;
            CREATE MATERIALIZED VIEW IF NOT EXISTS report AS SELECT compute_total() WITH NO DATA""")
        execute_checked(administrator, "BEGIN" if IS_CONTROL else f"BEGIN; {statement}")
        result = administrator.execute("REFRESH MATERIALIZED VIEW tenant.report")
        assert result.sqlstate in ("", "42501"), result
        execute_checked(administrator, "COMMIT")
        if rows := execute_checked(tenant, "SELECT * FROM callers WHERE role_name <> 'tenant'"):
            failures.append(f"after {statement}: the tenant's function ran with current_user={rows[0][0]}")
exit_with_failures(failures)
