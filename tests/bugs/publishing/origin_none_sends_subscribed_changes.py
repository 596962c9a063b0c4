# flags: open
"""START_REPLICATION accepts `origin 'none'`, but still sends the changes that a subscription has applied, and without
an Origin message. A connector that relies on either to prevent a replication loop copies its own changes back.

PostgreSQL 15 refuses the option and sends Origin messages, and PostgreSQL 18 omits those changes.

Promise: S141; "Differences from PostgreSQL" does not list it.
Cause: ParsePgoutputOption (replication_command.cc) assumes that no change has an origin, which subscriptions made false.
--control inserts only the local row.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from publisher_support import StreamError, read_slot

IS_CONTROL = "--control" in sys.argv
SCHEMA = "CREATE TABLE payments (id text PRIMARY KEY); CREATE PUBLICATION capture FOR TABLE payments"

with open_group(24000, 1) as remote_group, open_group(24100, 1) as local_group:
    remote, local = remote_group.connect(), local_group.connect()
    for connection in (remote, local):
        execute_sql(connection, SCHEMA)
    execute_sql(local, "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    execute_sql(local, "CREATE SUBSCRIPTION incoming CONNECTION %s PUBLICATION capture WITH (copy_data = false)",
                [f"host=127.0.0.1 port={remote.info.port} user=tallydb password={remote_group.password}"])
    if not IS_CONTROL:
        execute_sql(remote, "INSERT INTO payments VALUES ('remote')")
        assert wait_until(lambda: execute_sql(local, "TABLE payments"))
    execute_sql(local, "INSERT INTO payments VALUES ('local')")
    try:
        transactions = read_slot(local, "capture", "capture", options=", origin 'none'")
        check_equal("the rows without an origin", [change.new_row for transaction in transactions for change in transaction.changes], [("local",)])
    except StreamError as error:
        check_equal("the option is refused", error.sqlstate in ("0A000", "22023"), True)
exit_with_result()
