"""After a client disconnects, the running transaction of its pipeline is cancelled and the next one commits.

PostgreSQL commits both. Any prefix of the pipeline is accepted.
Cause: Connection::HandleIoEvents cancels once, and the next command cycle clears the interrupt.
--control disconnects after the pipeline has finished. --postgresql runs the trigger on PostgreSQL.
"""
import contextlib
import os
import sys
import time

from audit_support import check_equal, exit_with_result, wait_until
from protocol_support import SYNC, encode_bind, encode_execute, encode_parse
from servers import PostgresServer, Session, TallyServer

STATEMENTS = ["INSERT INTO events SELECT 1 FROM pg_sleep(1)", "INSERT INTO events VALUES (2)"]

with contextlib.ExitStack() as stack:
    if "--postgresql" in sys.argv:
        dsn = stack.enter_context(PostgresServer(5544)).create_database("tallydb")
    else:
        dsn = stack.enter_context(TallyServer(5600)).dsn
    observer, client = Session(dsn), Session(dsn + " sslmode=disable")
    observer.execute("CREATE TABLE events (sequence_number int)")
    activity_query = f"SELECT pid FROM pg_stat_activity WHERE pid = {client.connection.backend_pid}"
    os.write(client.connection.socket,
             b"".join(encode_parse(text) + encode_bind() + encode_execute() + SYNC for text in STATEMENTS))
    time.sleep(3 if "--control" in sys.argv else 0.3)
    client.close()
    assert wait_until(lambda: observer.execute(activity_query).tag == "SELECT 0")
    numbers = [int(row[0]) for row in observer.execute("SELECT * FROM events ORDER BY 1").rows]
    check_equal("committed events are a prefix", numbers, [1, 2][:len(numbers)])
exit_with_result()
