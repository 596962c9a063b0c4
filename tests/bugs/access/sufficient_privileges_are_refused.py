# flags: open
"""Statements fail with 42501 although the role has every privilege that PostgreSQL requires.

--control runs the same statements on PostgreSQL.
"""
from access_support import IS_CONTROL, MonitoredServer, PostgresNode, execute_checked, exit_with_failures

STATEMENTS = ["WITH unused AS (SELECT number FROM cards) SELECT id FROM cards",
              "SELECT add_all(1)",
              "TABLE verifiers"]

with PostgresNode() if IS_CONTROL else MonitoredServer() as node:
    teller = node.connect_as_new_role("teller")
    execute_checked(node.connect(), """
        CREATE TABLE cards (id int PRIMARY KEY, number text); GRANT SELECT (id) ON cards TO teller;
        CREATE VIEW verifiers AS SELECT rolpassword FROM pg_authid; GRANT SELECT ON verifiers TO teller;
        CREATE FUNCTION add_value(int, int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1 + $2; END';
        CREATE AGGREGATE add_all(int) (sfunc = add_value, stype = int, initcond = 0);
        REVOKE EXECUTE ON FUNCTION add_value FROM PUBLIC""")
    failures = [f"{statement}: {result}" for statement in STATEMENTS if (result := teller.execute(statement)).sqlstate]
exit_with_failures(failures)
