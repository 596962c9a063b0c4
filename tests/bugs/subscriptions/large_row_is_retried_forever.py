"""A subscriber has max_message_size_mb = 10 and no other client. It never applies an update of a 4.9 MB bytea value under REPLICA IDENTITY FULL,
whose text is below half of the documented limit, and never copies a 9.5 MB value that its own INSERT accepts. Each attempt fails with 53200,
so the subscription stays in `retrying` and the source keeps its log. Release 0.4.0 applies both.

Promises: S155; in the manual, only a row above twice max_message_size_mb stops a subscription, and one above half of that "can be retried".
Cause: the received message is charged to the limit of large values (StreamReceiver::Start, LargeRowGate::Admission::AdmitRow), and ParseRow
charges the whole text of each value again, for the old and the new row. Their sum alone exceeds that limit.
--control uses values of a quarter of the size.
"""
from reports_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, get_connection_string, open_group, open_postgresql,
                             wait_until)

DIVISOR = 4 if IS_CONTROL else 1


def check_subscription(description):
    [(lsn,)] = execute_sql(source, "SELECT pg_current_wal_flush_lsn()::text")
    wait_until(lambda: execute_sql(target, f"SELECT 1 FROM tallydb_subscriptions WHERE state = 'streaming' AND applied_lsn >= '{lsn}'"), 8)
    check_equal(description, execute_sql(target, "SELECT state, error_message FROM tallydb_subscriptions"), [("streaming", None)])


for identity, size_bytes in [("FULL", 4_900_000 // DIVISOR), ("DEFAULT", 9_500_000 // DIVISOR)]:
    with open_postgresql() as source, open_group(memory_budget_mb=256, max_message_size_mb=10) as target:
        for server in (source, target):
            with server.connect() as connection:
                connection.execute(f"CREATE TABLE documents (id int PRIMARY KEY, body bytea); ALTER TABLE documents REPLICA IDENTITY {identity}")
                connection.execute("INSERT INTO documents VALUES (1, %b)", [b"x" * size_bytes])
        execute_sql(target, "DELETE FROM documents")
        execute_sql(source, "CREATE PUBLICATION p FOR TABLE documents")
        execute_sql(target, f"CREATE SUBSCRIPTION s CONNECTION '{get_connection_string(source)}' PUBLICATION p")
        check_subscription(f"state after the copy of {size_bytes} bytes")
        if identity == "FULL":
            execute_sql(source, "UPDATE documents SET body = body || 'y'")
            check_subscription(f"state after the update of {size_bytes} bytes")
exit_with_result()
