# flags: open
"""A role with only column privileges can read xmax in RETURNING, for which PostgreSQL requires SELECT on the table.

Cause: MakeInsertedXmax records no read of a system column. --control runs on PostgreSQL.
"""
from access_support import IS_CONTROL, MonitoredServer, PostgresNode, execute_checked, exit_with_failures

UPSERT = "INSERT INTO payments VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET amount = 5 RETURNING "

with PostgresNode() if IS_CONTROL else MonitoredServer() as node:
    teller = node.connect_as_new_role("teller")
    execute_checked(node.connect(), """CREATE TABLE payments (id int PRIMARY KEY, amount int);
        GRANT INSERT, UPDATE, SELECT (id, amount) ON payments TO teller""")
    execute_checked(teller, UPSERT + "id")
    result = teller.execute(UPSERT + "xmax = 0")
exit_with_failures([] if result.sqlstate == "42501" else [f"expected 42501, got {result}"])
