# flags: open
"""A connected consumer that sends status updates, but reads nothing for 5 s of a backlog, loses its slot.

That is a consumer under backpressure, such as Debezium with a full queue. pg_replication_slots shows the slot as
inactive, and a second consumer gets the slot while the first still receives changes. So a standby consumer that
relies on 55006 processes the same payments, and a job that drops inactive slots drops this one. PostgreSQL 15
passes (--postgresql): it reads status updates while its output is blocked.

Promise: S150 (one consumer at a time).
Cause: ChangeSender (change_sender.cc) renews its lease and reads feedback only in ServeConsumer, never while
MessageStream::Flush waits. client_timeout_seconds (60) is far above kLeaseDuration (5 s).
--control has no backlog, so the socket's buffer does not fill.
"""
import contextlib
import sys
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_database
from publisher_support import ReplicationClient, StreamError, make_dsn, open_postgresql

IS_CONTROL = "--control" in sys.argv


def read_transaction(client):
    while not (transaction := client.decode_message(client.read_message(10))):
        pass
    return transaction


with open_postgresql() if "--postgresql" in sys.argv else open_database(24000) as connect:
    connection = connect()
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY, details text); CREATE PUBLICATION capture FOR TABLE payments")
    execute_sql(connection, "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    execute_sql(connection, f"""DO $$ BEGIN FOR id IN 1..{20 if IS_CONTROL else 20000} LOOP
        INSERT INTO payments VALUES (id, repeat('x', 1000)); COMMIT; END LOOP; END $$""")
    first = ReplicationClient(make_dsn(connection))
    first.start_stream("capture", "capture")
    time.sleep(2)
    end_lsn = read_transaction(first).end_lsn
    for _ in range(16):
        first.send_feedback(end_lsn)
        time.sleep(0.5)
    check_equal("active", execute_sql(connection, "SELECT active FROM pg_replication_slots"), [(True,)])
    with contextlib.closing(ReplicationClient(make_dsn(connection))) as second:
        try:
            second.start_stream("capture", "capture")
            result = {name: [read_transaction(client).changes[0].new_row[0] for _ in range(3)]
                      for name, client in (("first", first), ("second", second))}
        except StreamError as error:
            result = error.sqlstate
    check_equal("the error of a second consumer, or the next payments of both", result, "55006")
exit_with_result()
