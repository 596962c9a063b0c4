"""COPY clients that wait for a lock make the node refuse large messages of other clients, which fit the limit.

Two concurrent messages of nearly max_message_size_mb fit the limit of twice that size. Sixteen COPY statements with messages of
8 KB wait for a lock on an unrelated table, and one of the two messages then fails with 53200.

Promise: C114 (buffered messages above 64 KiB take at most twice max_message_size_mb; more fails with 53200).

Cause: MessageStream::ReadAhead (src/pgwire/message_stream.cc) charges up to half of the same input budget, also for clients without
tcp_user_timeout, and holds it for the whole wait. A fix is a separate budget for the read-ahead.

--control omits the COPY statements.
"""
import threading
import time

import psycopg

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from clients_support import IS_CONTROL, format_dsn
from protocol_support import ProtocolClient, SYNC, encode_bind, encode_execute, encode_parse

PARAMETER_SIZE_BYTES = 9_000_000


def copy_rows():
    with psycopg.connect(format_dsn(group)) as connection, connection.cursor().copy("COPY payouts FROM STDIN") as copy:
        for _ in range(1500):
            copy.write("x" * 8000 + "\n")


with open_group(27500, 1, ["memory_budget_mb=256", "max_message_size_mb=10", "sql_thread_count=2"]) as group:
    holder = group.connect()
    execute_sql(holder, "CREATE TABLE payouts (note text); CREATE FUNCTION lock_row() RETURNS trigger LANGUAGE plpgsql AS "
                "$$ BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NULL; END $$; "
                "CREATE TRIGGER lock_row BEFORE INSERT ON payouts FOR EACH ROW EXECUTE FUNCTION lock_row(); SELECT pg_advisory_lock(1)")
    loaders = [threading.Thread(target=copy_rows) for _ in range(0 if IS_CONTROL else 16)]
    for loader in loaders:
        loader.start()
    time.sleep(6)
    request = encode_parse("SELECT length($1::text)") + encode_bind(parameters=["x" * PARAMETER_SIZE_BYTES]) + encode_execute() + SYNC
    clients = [ProtocolClient(group.connect()) for _ in range(2)]
    for client in clients:
        client.socket.sendall(request[:len(request) // 2])
    time.sleep(0.3)
    results = [client.exchange_messages(request[len(request) // 2:]).get_result() for client in clients]
    check_equal("the results of two concurrent messages", results, [[(str(PARAMETER_SIZE_BYTES),)]] * 2)
    holder.close()
    for loader in loaders:
        loader.join()
exit_with_result()
