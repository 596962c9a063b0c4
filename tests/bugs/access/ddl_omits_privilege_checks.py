"""DDL succeeds without a privilege that PostgreSQL requires.

1. MoveObject (src/sql/ddl/object_statements.cc) renames without CREATE on the schema. The owner of one
   function in public can thus overload a built-in function, and its body then runs in other roles' queries.
2. New indexes and serial sequences need no CREATE on the schema either.
3. ALTER TABLE and CREATE TRIGGER on a partitioned table change partitions of another owner.
4. Views and routines need no USAGE on their types.
--control runs the same statements on PostgreSQL.
"""
from access_support import IS_CONTROL, MonitoredServer, PostgresNode, execute_checked, exit_with_failures

STATEMENTS = ["ALTER FUNCTION format_name RENAME TO lower",
              "CREATE INDEX ON notes (id)",
              "ALTER TABLE notes ADD number serial",
              "ALTER TABLE notes RENAME TO accounts",
              "ALTER TABLE events ADD CHECK (id > 0)",
              "CREATE TRIGGER skip_row BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION skip_row()",
              "CREATE TEMPORARY VIEW statuses AS SELECT 'open'::status",
              "CREATE FUNCTION pg_temp.get_code(status) RETURNS int LANGUAGE sql AS 'SELECT 1'"]

failures = []
with PostgresNode() if IS_CONTROL else MonitoredServer() as node:
    teller, administrator = node.connect_as_new_role("teller"), node.connect()
    execute_checked(administrator, """
        CREATE TABLE notes (id int); ALTER TABLE notes OWNER TO teller;
        CREATE TABLE events (id int) PARTITION BY LIST (id);
        CREATE TABLE other_events PARTITION OF events DEFAULT; ALTER TABLE events OWNER TO teller;
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TYPE status AS ENUM ('open'); REVOKE USAGE ON TYPE status FROM PUBLIC;
        GRANT CREATE ON SCHEMA public TO teller""")
    execute_checked(teller, """CREATE FUNCTION format_name(varchar) RETURNS text LANGUAGE sql
        AS 'SELECT current_user::text'""")
    execute_checked(administrator, "REVOKE CREATE ON SCHEMA public FROM teller")
    for statement in STATEMENTS:
        if (result := teller.execute(statement)).sqlstate != "42501":
            failures.append(f"{statement}: expected 42501, actual={result}")
    if (rows := execute_checked(administrator, "SELECT lower('A'::varchar)")) != [("a",)]:
        failures.append(f"the superuser's lower('A') called the teller's function: actual={rows}")
exit_with_failures(failures)
