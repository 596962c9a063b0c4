# flags: long
"""A client of `tallydb proxy` ends, but its pipeline takes further locks, waits, and commits later.

The client sends two transfers, each with a Sync, that wait for one account. Connection::HandleIoEvents
(src/pgwire/connection.cc) cancels only the running statement when the channel closes, and ProcessAvailableInput then runs
the buffered messages. --control sends the same pipeline without the proxy, where a failed write cancels the second transfer.
A direct connection shows the bug with five transfers. PostgreSQL also continues, but docs/proxy.md promises a rollback.
"""
import socket
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until
from clients_support import IS_CONTROL, connect_to_port, start_proxy
from protocol_support import SYNC, ProtocolClient, encode_bind, encode_execute, encode_parse

with open_group(27500, 1) as group:
    proxy_port = start_proxy(group)
    observer = group.connect()
    execute_sql(observer, "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 1000), (2, 1000)")
    execute_sql(observer, "BEGIN; UPDATE accounts SET balance = balance WHERE id = 2; PREPARE TRANSACTION 'blocker'")

    client = ProtocolClient(connect_to_port(group, group.base_port if IS_CONTROL else proxy_port))
    process_id = client.connection.get_backend_pid()
    transfer = b"".join(encode_bind(parameters=parameters) + encode_execute() for parameters in [("1", "-100"), ("2", "100")]) + SYNC
    client.socket.sendall(encode_parse("UPDATE accounts SET balance = balance + $2 WHERE id = $1") + 2 * transfer)
    if not wait_until(lambda: execute_sql(observer, "SELECT 1 FROM tallydb_lock_waits"), 10):
        sys.exit("the first transfer did not wait for the lock of account 2")
    client.socket.shutdown(socket.SHUT_RDWR)
    for resource in (client.input, client.socket, client.connection):
        resource.close()

    def has_session_ended():
        return not execute_sql(observer, "SELECT 1 FROM pg_stat_activity WHERE pid = %s", [process_id])

    wait_until(has_session_ended, 10)
    check_equal("lock of account 1 after the client has ended",
                try_sql(observer, "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE NOWAIT"), [(1000,)])
    execute_sql(observer, "ROLLBACK PREPARED 'blocker'")
    wait_until(has_session_ended, 10)
    check_equal("balances after the blocker's decision", execute_sql(observer, "SELECT balance FROM accounts ORDER BY id"), [(1000,), (1000,)])
exit_with_result()
