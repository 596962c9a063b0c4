"""libpq reports a pipelined INSERT as aborted, although it commits.

Trigger: a pipeline calls PQsendPrepare with the unnamed statement and then PQsendQueryPrepared. The primary
steps down while it withholds the replies.

Cause: CommandProcessor::HandleParse records a command only for a named statement, so AppendFinalError sends
FATAL 08006. libpq takes it as the result of the prepare, and returns PGRES_PIPELINE_ABORTED for the INSERT.

--control uses a named statement.
"""
import os
import signal
import sys

import psycopg
from psycopg import pq

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until

STATEMENT_NAME = b"insert_payment" if "--control" in sys.argv else b""

with open_group(21000, node_count=3) as group:
    execute_sql(group.connect(), "CREATE TABLE payments (id int PRIMARY KEY)")
    primary_index = group.get_primary_index()
    client = psycopg.connect(host="127.0.0.1", port=group.base_port + primary_index, user="tallydb",
                             password=group.password)
    replica_pids = [group.get_pid(index) for index in range(3) if index != primary_index]
    for pid in replica_pids:
        os.kill(pid, signal.SIGSTOP)
    connection = client.pgconn
    connection.nonblocking = 0
    connection.enter_pipeline_mode()
    connection.send_prepare(STATEMENT_NAME, b"INSERT INTO payments VALUES ($1)")
    connection.send_query_prepared(STATEMENT_NAME, [b"1"])
    connection.pipeline_sync()
    results = [connection.get_result() for _ in range(6)]
    statuses = [pq.ExecStatus(result.status).name for result in results if result is not None]
    for pid in replica_pids:
        os.kill(pid, signal.SIGCONT)
    [(row_count,)] = wait_until(lambda: execute_sql(group.connect(), "SELECT count(*) FROM payments"))
    check_equal(f"the INSERT is aborted in statuses={statuses} and committed with row_count={row_count}",
                "PIPELINE_ABORTED" in statuses and row_count == 1, False)
exit_with_result()
