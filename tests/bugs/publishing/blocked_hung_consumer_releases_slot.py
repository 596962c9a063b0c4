# flags: long
"""A consumer with a backlog that neither reads nor answers must lose its slot, although its node renews the lease of a blocked sender.

--control closes the consumer.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database, wait_until
from publisher_support import ReplicationClient, make_dsn

with open_database(24000) as connect:
    connection = connect()
    execute_sql(connection, "CREATE TABLE payments (details text); CREATE PUBLICATION capture FOR TABLE payments")
    execute_sql(connection, "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    execute_sql(connection, "INSERT INTO payments SELECT repeat('x', 1000) FROM generate_series(1, 40000)")
    client = ReplicationClient(make_dsn(connection))
    client.start_stream("capture", "capture")
    if "--control" in sys.argv:
        client.close()
    check_equal("the slot is inactive within 90 s",
                wait_until(lambda: execute_sql(connection, "SELECT active FROM pg_replication_slots") == [(False,)], 90), True)
exit_with_result()
