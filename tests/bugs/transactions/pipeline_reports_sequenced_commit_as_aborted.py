"""libpq reports the statements of a pipeline as aborted, although their transaction commits.

Trigger: the primary steps down while it withholds the replies of a pipeline whose commit is sequenced.
Cause: CommandProcessor::SendFinalReplies sends a FATAL error in place of the reply to the first statement.

--control does not pause the replicas.
"""
import os
import signal

import psycopg
from psycopg import pq

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from transactions_support import IS_CONTROL

PIPELINES = {
    1: ["BEGIN", "INSERT INTO payments VALUES (1)", "COMMIT"],
    2: ["SELECT 1", "INSERT INTO payments VALUES (2)"],
    3: ["BEGIN", "INSERT INTO payments VALUES (3)", "PREPARE TRANSACTION '3'"],
}
DURABLE_IDS = "SELECT array(SELECT id FROM payments UNION SELECT gid::int FROM pg_prepared_xacts)"


def read_statuses(connection, statement_count):
    """Each statement and the Sync message produce one result and one null."""
    results = [connection.get_result() for _ in range(2 * (statement_count + 1))]
    return [pq.ExecStatus(result.status).name for result in results if result is not None]


with open_group(21000, node_count=3) as group:
    execute_sql(group.connect(), "CREATE TABLE payments (id int PRIMARY KEY)")
    primary_index = group.get_primary_index()
    connections = {payment_id: psycopg.connect(host="127.0.0.1", port=group.base_port + primary_index, user="tallydb",
                                               password=group.password) for payment_id in PIPELINES}
    paused_pids = [] if IS_CONTROL else [group.get_pid(index) for index in range(3) if index != primary_index]
    for pid in paused_pids:
        os.kill(pid, signal.SIGSTOP)
    for payment_id, statements in PIPELINES.items():
        connection = connections[payment_id].pgconn
        connection.nonblocking = 0
        connection.enter_pipeline_mode()
        for statement in statements:
            connection.send_query_params(statement.encode(), None)
        connection.pipeline_sync()
    statuses = {payment_id: read_statuses(connections[payment_id].pgconn, len(statements))
                for payment_id, statements in PIPELINES.items()}
    for pid in paused_pids:
        os.kill(pid, signal.SIGCONT)
    [(durable_ids,)] = wait_until(lambda: execute_sql(group.connect(), DURABLE_IDS))
    for payment_id in PIPELINES:
        check_equal(f"payment_id={payment_id} with statuses={statuses[payment_id]} is aborted and in {durable_ids}",
                    "PIPELINE_ABORTED" in statuses[payment_id] and payment_id in durable_ids, False)
exit_with_result()
