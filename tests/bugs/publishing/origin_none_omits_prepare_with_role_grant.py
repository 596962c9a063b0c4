"""A stream with `origin 'none'` omits, without an error, a local prepared transaction that also changes a role membership.

A transaction that opens a tenant (INSERT, CREATE ROLE, GRANT role) is in neither the slot's snapshot nor its stream. Release 0.4.0 sends it.

Promise: S143 (snapshot and stream contain each commit once); the manual omits only transactions that a subscription has applied.
Cause: MarkCompleteTables (writer_barrier.cc) marks the id of every strong lock as a complete table, also kMembershipLockId = 2.
ChangeListFlag::kHasOrigin is the mark with id 2, so the sender takes the prepare for an applied transaction.
The lock of kDatabaseObjectId = 1 collides with kPassesIncompletePrepare in the same way.
--control omits the GRANT.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database
from publisher_support import read_slot

IS_CONTROL = "--control" in sys.argv

with open_database(24000) as connect:
    connection = connect()
    execute_sql(connection, """CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE ROLE tenants;
        CREATE PUBLICATION capture FOR TABLE accounts""")
    execute_sql(connection, "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    execute_sql(connection, f"""BEGIN; INSERT INTO accounts VALUES (1, 100); CREATE ROLE tenant1;
        {"" if IS_CONTROL else "GRANT tenants TO tenant1;"} PREPARE TRANSACTION 'onboarding'""")
    execute_sql(connection, "COMMIT PREPARED 'onboarding'")
    execute_sql(connection, "INSERT INTO accounts VALUES (2, 200)")
    for origin in ("any", "none"):
        transactions = read_slot(connection, "capture", "capture", options=f", origin '{origin}'")
        check_equal(f"the streamed rows with origin={origin}", [change.new_row for transaction in transactions for change in transaction.changes],
                    [("1", "100"), ("2", "200")])
exit_with_result()
