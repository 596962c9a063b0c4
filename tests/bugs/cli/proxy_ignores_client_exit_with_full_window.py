# flags: long
"""A client of `tallydb proxy` ends, but its transaction keeps its locks until its lock wait ends.

The client has sent more than 64 KiB (a batch) behind a statement that waits for a lock. Forwarder::ForwardRequests
(src/proxy/forwarder.cc) notices the end of a client only by reading its socket, which it does not do while the channel's
window is full, although has_client_closed_ is set. A direct connection, and a proxied one with a smaller batch, is
cancelled and rolled back at once. --control sends the same batch without the proxy; --small sends 100 rows through it.
"""
import socket
import sys
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until
from clients_support import IS_CONTROL, connect_to_port, start_proxy
from protocol_support import SYNC, ProtocolClient, encode_bind, encode_execute, encode_parse

ROW_COUNT = 100 if "--small" in sys.argv else 600

with open_group(27500, 1) as group:
    proxy_port = start_proxy(group)
    observer = group.connect()
    execute_sql(observer, """CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 1000), (2, 1000);
                             CREATE TABLE postings (id int PRIMARY KEY, note text)""")
    execute_sql(observer, "BEGIN; UPDATE accounts SET balance = balance WHERE id = 2; PREPARE TRANSACTION 'blocker'")

    client = ProtocolClient(connect_to_port(group, group.base_port if IS_CONTROL else proxy_port))
    messages = [encode_parse("UPDATE accounts SET balance = balance + $2 WHERE id = $1")]
    for parameters in [("1", "-100"), ("2", "100")]:
        messages += [encode_bind(parameters=parameters), encode_execute()]
    messages.append(encode_parse("INSERT INTO postings VALUES ($1, $2)"))
    for row_id in range(ROW_COUNT):
        messages += [encode_bind(parameters=(str(row_id), "x" * 100)), encode_execute()]
    client.socket.sendall(b"".join(messages) + SYNC)
    if not wait_until(lambda: execute_sql(observer, "SELECT 1 FROM tallydb_lock_waits"), 10):
        sys.exit("the batch did not wait for the lock of account 2")
    client.socket.shutdown(socket.SHUT_RDWR)
    for resource in (client.input, client.socket, client.connection):
        resource.close()

    time.sleep(10)
    check_equal("lock of account 1, 10 s after the client has ended",
                try_sql(observer, "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE NOWAIT"), [(1000,)])
    execute_sql(observer, "ROLLBACK PREPARED 'blocker'")
    time.sleep(2)
    print("balances after the blocker's decision:", execute_sql(observer, "SELECT * FROM accounts ORDER BY id"))
exit_with_result()
