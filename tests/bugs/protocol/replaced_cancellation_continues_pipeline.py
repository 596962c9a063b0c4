"""After a disconnect, a pipeline's second transaction commits without the first, if a routine replaces query_canceled.

PostgreSQL commits both. Any prefix of the pipeline is accepted.
Cause: CommandProcessor::ProcessMessage ends the connection only for 57014.
--control disconnects after the pipeline has finished. --postgresql runs the trigger on PostgreSQL.
"""
import contextlib
import os
import sys

from audit_support import check_equal, exit_with_result, wait_until
from protocol_support import SYNC, encode_bind, encode_execute, encode_parse
from servers import PostgresServer, Session, TallyServer

STATEMENTS = ["""DO $$BEGIN INSERT INTO events SELECT 1 FROM pg_advisory_xact_lock(1);
                 EXCEPTION WHEN query_canceled THEN RAISE EXCEPTION 'the payment timed out'; END$$""",
              "INSERT INTO events VALUES (2)"]

with contextlib.ExitStack() as stack:
    if "--postgresql" in sys.argv:
        dsn = stack.enter_context(PostgresServer(5544)).create_database("tallydb")
    else:
        dsn = stack.enter_context(TallyServer(5600)).dsn
    observer, client = Session(dsn), Session(dsn + " sslmode=disable")
    observer.execute("CREATE TABLE events (sequence_number int)")
    observer.execute("SELECT pg_advisory_lock(1)")
    activity_query = f"SELECT pid FROM pg_stat_activity WHERE pid = {client.connection.backend_pid}"
    os.write(client.connection.socket,
             b"".join(encode_parse(text) + encode_bind() + encode_execute() + SYNC for text in STATEMENTS))
    assert wait_until(lambda: observer.execute(activity_query + " AND wait_event_type = 'Lock'").rows)
    if "--control" in sys.argv:
        observer.execute("SELECT pg_advisory_unlock_all()")
        assert wait_until(lambda: observer.execute("TABLE events").tag == "SELECT 2")
    client.close()
    # PostgreSQL does not notice the disconnect while the statement waits.
    wait_until(lambda: observer.execute(activity_query).tag == "SELECT 0", 1 if "--postgresql" in sys.argv else 30)
    observer.execute("SELECT pg_advisory_unlock_all()")
    assert wait_until(lambda: observer.execute(activity_query).tag == "SELECT 0")
    numbers = [int(row[0]) for row in observer.execute("SELECT * FROM events ORDER BY 1").rows]
    check_equal("committed events are a prefix", numbers, [1, 2][:len(numbers)])
exit_with_result()
