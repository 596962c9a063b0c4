"""A superuser's REINDEX ran the function in a domain's constraint as the superuser, not as the table's owner.

Cause: TableWriter changed the role only for an index whose own text names a routine.
--control runs the same statements on PostgreSQL.
"""
from access_support import IS_CONTROL, MonitoredServer, PostgresNode, execute_checked, exit_with_failures

STATEMENTS = ["REINDEX TABLE teller.orders", "REINDEX TABLE CONCURRENTLY teller.orders",
              "CREATE INDEX ON teller.orders (item_count) WHERE item_count::teller.quantity > 0"]

with PostgresNode() if IS_CONTROL else MonitoredServer() as node:
    teller, administrator = node.connect_as_new_role("teller"), node.connect()
    execute_checked(administrator, "CREATE SCHEMA teller AUTHORIZATION teller")
    execute_checked(teller, """
        CREATE FUNCTION teller.is_owner() RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN current_user = 'teller'; END$$;
        CREATE DOMAIN teller.quantity AS int CHECK (teller.is_owner());
        CREATE TABLE teller.orders AS SELECT 1 AS item_count;
        CREATE INDEX ON teller.orders ((item_count::teller.quantity))""")
    failures = [f"{statement}: {result}" for statement in STATEMENTS if (result := administrator.execute(statement)).sqlstate]
exit_with_failures(failures)
