"""A function of an ordinary role's index leaves a deferred trigger and a setting in a superuser's session.

Trigger: the superuser builds that index with ALTER FUNCTION on a shared function that it calls, with a table
rewrite, or with ATTACH PARTITION. The trigger then runs as the superuser at commit.
Cause: RunSchemaCommand (src/sql/session/schema_command.cc) starts a RestrictedOperation only for the
statements of CallsOnlyIndexFunctions, which omits ALTER FUNCTION and ALTER TABLE.
--control uses REINDEX. The script also passes with --postgresql.
"""
from access_support import IS_CONTROL, execute_checked, exit_with_failures, start_server

TENANT_SETUP = """
    CREATE TABLE events (id int); CREATE TABLE trigger_roles (name text);
    CREATE FUNCTION record_role() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO tenant.trigger_roles VALUES (current_user); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER record_role AFTER INSERT ON events INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION record_role();
    CREATE FUNCTION add_event() RETURNS text LANGUAGE sql AS $$
        INSERT INTO tenant.events VALUES (1); SELECT set_config('search_path', 'tenant', false) $$;
    CREATE FUNCTION make_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN PERFORM tenant.add_event(); RETURN public.normalize_name($1); END';
    CREATE TABLE names AS SELECT 'A' AS name; CREATE TABLE indexed_names (name text);
    CREATE TABLE all_names (name text) PARTITION BY LIST (name);
    CREATE INDEX ON indexed_names (make_key(name)); CREATE INDEX ON all_names (make_key(name));
    INSERT INTO indexed_names VALUES ('A')"""
STATEMENTS = ["REINDEX TABLE tenant.indexed_names"] if IS_CONTROL else [
    "ALTER FUNCTION public.normalize_name SET search_path = pg_catalog",
    "ALTER TABLE tenant.indexed_names ADD PRIMARY KEY (name)",
    "ALTER TABLE tenant.all_names ATTACH PARTITION tenant.names DEFAULT"]

failures = []
with start_server() as node:
    tenant, administrator = node.connect_as_new_role("tenant"), node.connect()
    execute_checked(administrator, """CREATE SCHEMA tenant AUTHORIZATION tenant;
        CREATE FUNCTION normalize_name(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)'""")
    execute_checked(tenant, TENANT_SETUP)
    for statement in STATEMENTS:
        execute_checked(administrator, "RESET ALL; DELETE FROM tenant.trigger_roles")
        result = administrator.execute(statement)
        assert result.sqlstate in ("", "42501"), result
        if execute_checked(administrator, "SELECT 1 FROM tenant.trigger_roles WHERE name <> 'tenant'"):
            failures.append(f"{statement}: the tenant's trigger ran with current_user=tallydb")
        if execute_checked(administrator, "SHOW search_path") == [("tenant",)]:
            failures.append(f"{statement}: the superuser's session keeps search_path=tenant")
exit_with_failures(failures)
