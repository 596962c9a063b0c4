# flags: open
"""pg_replication_slots.active_pid of a slot that a replica serves is the pid of an unrelated session on the primary.

PostgreSQL's way to free a slot, pg_terminate_backend(active_pid), then returns true and aborts an application's
transaction, while the consumer continues. A join with pg_stat_activity shows the wrong client.

Promise: S150 (pg_replication_slots works), S144 (a replica can serve a slot), S9.
Cause: ProduceSlots (publication_objects.cc) prints owner_process_id on every node, but each node numbers its
sessions from 1, and the slot does not store its node.
--control connects the consumer to the primary.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from publisher_support import ReplicationClient, make_dsn

IS_CONTROL = "--control" in sys.argv

with open_group(24000, 3) as group:
    operator = group.connect()
    execute_sql(operator, "CREATE TABLE payments (id int PRIMARY KEY); CREATE PUBLICATION capture FOR TABLE payments")
    execute_sql(operator, "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    applications = []
    for index in range(60):
        applications.append(group.connect())
        execute_sql(applications[-1], f"BEGIN; INSERT INTO payments VALUES ({index})")
        execute_sql(operator, "SELECT pg_replication_slot_advance('capture', pg_current_wal_lsn())")
    consumer_index = (group.get_primary_index() + (not IS_CONTROL)) % 3
    dsn = make_dsn(group.connect(consumer_index))
    application_pids = {application.info.backend_pid for application in applications}
    # A login allocates three ids and an advance one, so the pids step by 3 here and by 4 on the primary.
    for _ in range(50):
        consumer = ReplicationClient(dsn)
        if IS_CONTROL or consumer.connection.backend_pid in application_pids:
            break
    consumer.start_stream("capture", "capture")
    print(execute_sql(operator, """SELECT active_pid, query, pg_terminate_backend(active_pid)
        FROM pg_replication_slots LEFT JOIN pg_stat_activity ON pid = active_pid"""))
    errors = [result for application in applications if isinstance(result := try_sql(application, "COMMIT"), str)]
    check_equal("errors of the applications", errors, [])
exit_with_result()
