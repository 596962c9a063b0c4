# flags: open
"""A client that ends just after it has sent a statement keeps its locks for as long as that statement waits or runs.

The client debits one account, credits an account that a prepared transaction holds, and ends. If the node receives the request
and the disconnection together, it runs the request and never cancels it. The first account stays locked for `lock_timeout`, or
without that timeout for the hours of the prepare. A stall of 0.1 s, here by SIGSTOP, is enough: that of the node for a direct
client in an open transaction, and that of the proxy for a request that starts its transaction.

Promise: S74 (if a client ends, the node rolls back its open transaction); "A disconnect cancels the running statement" in
src/pgwire/README.md.

Cause: Connection::HandleIoEvents (src/pgwire/connection.cc) does not call CancelForDisconnect for an idle connection, and
ProcessAvailableInput discards the cancellation of a queued one at its first message. No later event repeats it. A fix is to
cancel each wait once the peer has closed.

--control omits the stall.
"""
import os
import signal
import time

import psycopg

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until
from clients_support import IS_CONTROL, connect_to_port, format_dsn, start_proxy

RELEASE_TIMEOUT_SECONDS = 8
CREDIT = "UPDATE accounts SET balance = balance + 100 WHERE id = 0"


def format_debit(account_id):
    return f"BEGIN; UPDATE accounts SET balance = balance - 100 WHERE id = {account_id}"


def send_and_disconnect(client, statement, stalled_pid):
    if not IS_CONTROL:
        os.kill(stalled_pid, signal.SIGSTOP)
    time.sleep(0.05)
    client.pgconn.send_query(statement.encode())
    client.pgconn.flush()
    time.sleep(0.05)
    client.close()
    os.kill(stalled_pid, signal.SIGCONT)


def check_lock_is_released(observer, account_id, description):
    def lock_account():
        return try_sql(observer, "SELECT balance FROM accounts WHERE id = %s FOR UPDATE NOWAIT", [account_id])

    time.sleep(1)
    wait_until(lambda: lock_account() == [(1000,)], RELEASE_TIMEOUT_SECONDS)
    check_equal(f"lock of account {account_id}, {RELEASE_TIMEOUT_SECONDS} s after {description} has ended", lock_account(), [(1000,)])


with open_group(27500, 1) as group:
    proxy_port = start_proxy(group, "--connections", 1)
    proxy_pid = group.processes[-1].pid
    observer = connect_to_port(group, proxy_port)
    execute_sql(observer, "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (0, 0), (1, 1000), (2, 1000)")
    execute_sql(observer, "BEGIN; UPDATE accounts SET balance = balance WHERE id = 0; PREPARE TRANSACTION 'blocker'")

    direct_client = psycopg.connect(format_dsn(group), autocommit=True)
    direct_client.execute(format_debit(1))
    send_and_disconnect(direct_client, CREDIT, group.get_pid(0))
    check_lock_is_released(observer, 1, "the direct client")

    proxy_client = psycopg.connect(format_dsn(group, port=proxy_port), autocommit=True)
    send_and_disconnect(proxy_client, f"{format_debit(2)}; {CREDIT}", proxy_pid)
    check_lock_is_released(observer, 2, "the proxy's client")
exit_with_result()
