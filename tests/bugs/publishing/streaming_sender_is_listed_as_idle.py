# flags: open
"""pg_stat_activity lists a session that streams a slot as an idle client backend without a query.

A job that ends idle client sessions therefore ends every consumer's stream. PostgreSQL lists an active walsender.

Promise: S9 (pg_stat_activity).
Cause: ReplicationSession::TryRunCommand (replication_session.cc) does not report its command as the session's activity.
--control runs pg_sleep on the replication connection instead of START_REPLICATION.
"""
import sys
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_database
from publisher_support import ReplicationClient, make_dsn

with open_database(24000) as connect:
    connection = connect()
    execute_sql(connection, "CREATE PUBLICATION capture FOR ALL TABLES")
    execute_sql(connection, "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    client = ReplicationClient(make_dsn(connection) + " application_name=consumer")
    if "--control" in sys.argv:
        client.send_command("SELECT pg_sleep(5)")
    else:
        client.start_stream("capture", "capture")
    time.sleep(1)
    check_equal("idle client backends", execute_sql(connection, """SELECT application_name, state, backend_type, query
        FROM pg_stat_activity WHERE state = 'idle' AND backend_type = 'client backend' AND application_name = 'consumer'"""), [])
exit_with_result()
