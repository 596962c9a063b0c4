# flags: open long
"""No keepalive requests a reply, and no timeout ends the stream of a consumer that never answers.

So the slot of a consumer that confirms only on request never advances, as with the documented
`pg_recvlogical --status-interval=0 --fsync-interval=0`, until it is invalidated. And a hung consumer keeps its slot
while the socket's buffer has room, which on a quiet stream is hours: its replacement gets 55006. PostgreSQL 15
(--postgresql) requests a reply after 30 s of silence, and releases the slot after 60 s.

Promise: S141 (pgoutput for PostgreSQL's consumers); "Differences from PostgreSQL" does not list it.
Cause: ChangeSender::SendKeepalive (change_sender.cc) always sends 0 as the reply flag, and ServeConsumer has no
deadline for feedback.
--control has the first consumer confirm unasked, and closes the hung one.
"""
import sys
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_database
from publisher_support import ReplicationClient, StreamError, make_dsn, open_postgresql, parse_lsn

IS_CONTROL = "--control" in sys.argv
DURATION_SECONDS = 5 if IS_CONTROL else 75

with open_postgresql() if "--postgresql" in sys.argv else open_database(24000) as connect:
    connection, clients = connect(), {}
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY); CREATE PUBLICATION capture FOR TABLE payments")
    for name in ("passive", "hung"):
        execute_sql(connection, "SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [name])
        clients[name] = ReplicationClient(make_dsn(connection))
        clients[name].start_stream(name, "capture")
    if IS_CONTROL:
        clients["hung"].close()
    execute_sql(connection, "INSERT INTO payments VALUES (1)")
    passive, end_lsn, deadline = clients["passive"], 0, time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        if (message := passive.read_message(1)) and (transaction := passive.decode_message(message)):
            end_lsn = transaction.end_lsn
        if IS_CONTROL or passive.reply_request_count:
            passive.reply_request_count = 0
            passive.send_feedback(end_lsn)
    (confirmed_lsn,), = execute_sql(connection, "SELECT confirmed_flush_lsn::text FROM pg_replication_slots WHERE slot_name = 'passive'")
    check_equal(f"the payment is confirmed after {DURATION_SECONDS} s", parse_lsn(confirmed_lsn) >= end_lsn > 0, True)
    try:
        ReplicationClient(make_dsn(connection)).start_stream("hung", "capture")
        sqlstate = None
    except StreamError as error:
        sqlstate = error.sqlstate
    check_equal("the error of the hung consumer's replacement", sqlstate, None)
exit_with_result()
