"""A client sends a transaction, then Terminate, and closes. The node cancels the transaction; PostgreSQL commits it.

Connection::HandleIoEvents (src/pgwire/connection.cc) cancels at every disconnect. A block without COMMIT must still end at once.
"""
import socket
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from clients_support import connect_to_port, start_proxy
from protocol_support import ProtocolClient, encode_message, encode_query

UPDATE = "UPDATE accounts SET balance = 1"
# The padding exceeds the input buffer, so COMMIT is still in the socket at the disconnect.
CASES = [([UPDATE], 1), (["BEGIN", UPDATE, " " * 20_000 + "COMMIT"], 1), (["BEGIN", UPDATE], 0)]

with open_group(27500, 1) as group:
    observer, blocker = group.connect(), group.connect()
    execute_sql(observer, "CREATE TABLE accounts (balance int); INSERT INTO accounts VALUES (0)")

    def has_session_ended():
        return not execute_sql(observer, "SELECT 1 FROM pg_stat_activity WHERE pid = %s", [process_id])

    for port in (group.base_port, start_proxy(group)):
        for statements, expected_balance in CASES:
            execute_sql(observer, "UPDATE accounts SET balance = 0")
            execute_sql(blocker, f"BEGIN; {UPDATE}")
            client = ProtocolClient(connect_to_port(group, port))
            process_id = client.connection.get_backend_pid()
            client.socket.sendall(b"".join(map(encode_query, statements)))
            assert wait_until(lambda: execute_sql(observer, "SELECT 1 FROM tallydb_lock_waits"), 60)
            client.socket.sendall(encode_message(b"X"))
            client.socket.shutdown(socket.SHUT_WR)
            if expected_balance:
                time.sleep(0.2)  # A correct node shows no reaction to wait for.
            else:
                check_equal("the abandoned block ends during its lock wait", bool(wait_until(has_session_ended, 30)), True)
            execute_sql(blocker, "ROLLBACK")
            assert wait_until(has_session_ended, 60)
            check_equal(f"balance after {len(statements)} statements on port {port}",
                        execute_sql(observer, "SELECT balance FROM accounts"), [(expected_balance,)])
            for resource in (client.input, client.socket, client.connection):
                resource.close()
exit_with_result()
