"""A role with SELECT on one column could read tableoid, for which PostgreSQL requires SELECT on the table.

Cause: no privilege check saw a system column. --control runs on PostgreSQL.
"""
from access_support import IS_CONTROL, MonitoredServer, PostgresNode, execute_checked, exit_with_failures

STATEMENTS = ["SELECT tableoid FROM cards", "UPDATE cards SET id = 1 RETURNING tableoid", "TABLE card_tables"]

with PostgresNode() if IS_CONTROL else MonitoredServer() as node:
    teller, administrator = node.connect_as_new_role("teller"), node.connect()
    execute_checked(administrator, """CREATE TABLE cards (id int, number text); GRANT SELECT (id), UPDATE (id) ON cards TO teller;
        CREATE VIEW card_tables AS SELECT tableoid AS table_id FROM cards; ALTER VIEW card_tables OWNER TO teller""")
    failures = [f"{statement}: {result}" for statement in STATEMENTS if (result := teller.execute(statement)).sqlstate != "42501"]
    execute_checked(administrator, "GRANT SELECT ON cards TO teller")
    for statement in STATEMENTS:
        execute_checked(teller, statement)
exit_with_failures(failures)
