# flags: open
"""Behind PgBouncer's transaction pooling, the documented way to read one's own write on a replica silently returns the old row.

The client commits a debit, passes tallydb_last_commit_index() to tallydb_wait_for_index on a lagging replica, and reads. The
first call runs on another server connection than the commit, so it returns that connection's older index, and the wait ends at
once. A pool in the application, as with `pool.fetchval`, has the same effect. sql-types.md says that the index is the
connection's, but no page warns of pools. tallydb_applied_index() and pg_current_wal_lsn() on the primary
would give a sufficient position.

Promises: C14 (reading one's own write on a replica) with S65 (PgBouncer's transaction pooling works).

Cause: tallydb_last_commit_index returns TransactionConnection::GetLastCommitIndex (src/transaction/connection.h), which belongs
to the server's session. A fix is to return at least the primary's published index, or to document tallydb_applied_index() on the
primary for pools.

--control omits the other client, whose transaction takes the server connection of the commit.
"""
import subprocess

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until
from clients_support import IS_CONTROL, connect_to_port, run_pgbouncer

with open_group(27500) as group:
    primary_index = group.get_primary_index()
    replica_index = (primary_index + 1) % group.node_count
    with run_pgbouncer(group, group.base_port + primary_index, {"tallydb": group.password}) as port:
        client, other_client = connect_to_port(group, port), connect_to_port(group, port)
        execute_sql(client, "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100), (2, 100)")
        # Both server connections have committed before.
        execute_sql(client, "BEGIN; UPDATE accounts SET balance = 100 WHERE id = 1")
        execute_sql(other_client, "UPDATE accounts SET balance = 100 WHERE id = 2")
        execute_sql(client, "COMMIT")
        replica = group.connect(replica_index)
        execute_sql(replica, "SELECT tallydb_wait_for_index(%s)", execute_sql(group.connect(), "SELECT tallydb_applied_index()")[0])
        subprocess.run(["nft", "add table inet lag; add chain inet lag output { type filter hook output priority 0; }; "
                        f"add rule inet lag output tcp dport {group.base_port + 10 + replica_index} drop"], check=True)

        execute_sql(client, "UPDATE accounts SET balance = balance - 30 WHERE id = 1")
        if not IS_CONTROL:
            execute_sql(other_client, "BEGIN; SELECT 1")
        commit_index = execute_sql(client, "SELECT tallydb_last_commit_index()")[0][0]

        execute_sql(replica, "SET statement_timeout = '500ms'")
        if isinstance(try_sql(replica, "SELECT tallydb_wait_for_index(%s)", [commit_index]), str):
            subprocess.run(["nft", "delete table inet lag"], check=True)
            assert wait_until(lambda: execute_sql(replica, "SELECT tallydb_wait_for_index(%s)", [commit_index]))
        check_equal(f"the replica's balance after the wait for commit_index={commit_index}",
                    execute_sql(replica, "SELECT balance FROM accounts WHERE id = 1"), [(70,)])
exit_with_result()
