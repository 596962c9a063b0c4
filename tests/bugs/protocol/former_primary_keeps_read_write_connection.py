# flags: open
"""A pool that reaches the former primary just after a switchover never recovers if it starts with `BEGIN READ WRITE`.

A load balancer routes to the former primary until its health checks fail. That node closes such a connection after its first
refused write, so that a pool or PgBouncer reconnects. `BEGIN READ WRITE` fails with 0A000 instead, and the connection stays
open, so every later payment on it fails. psycopg with `read_only = False` and psycopg2 with `readonly=False` send that
statement. psycopg 3.1 also does after `read_only = None`.

Promises: C26 (a former primary closes a new connection after refusing a write) and S68 (25006 for a write on a replica).

Cause: CommandProcessor::ProcessMessage (src/pgwire/command_processor.cc) sets has_refused_write_ only for 25006, and
TransactionBlock::SetReadOnly (src/sql/session/transaction_block.cc) returns 0A000.

--control leaves `read_only` unset, so the driver sends a plain BEGIN.
"""
import contextlib
import time

import psycopg

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command, wait_until
from clients_support import IS_CONTROL, format_dsn

with open_group(27500) as group:
    execute_sql(group.connect(), "CREATE TABLE payments (id int PRIMARY KEY)")
    former_index = group.get_primary_index()
    run_command("promote", "--data-dir", group.get_node_directory((former_index + 1) % group.node_count))
    assert wait_until(lambda: execute_sql(group.connect(former_index), "SELECT pg_is_in_recovery()") == [(True,)])

    # The route of a load balancer whose health checks have not failed yet.
    connection = psycopg.connect(format_dsn(group, port=group.base_port + former_index))
    if not IS_CONTROL:
        connection.read_only = False
    sqlstates = []
    for payment_id in range(10):
        try:
            connection.execute("INSERT INTO payments VALUES (%s)", [payment_id])
            connection.commit()
        except psycopg.Error as error:
            sqlstates.append(error.sqlstate)
            with contextlib.suppress(psycopg.Error):
                connection.rollback()
        if connection.closed:
            break
        time.sleep(0.1)
    check_equal(f"the connection is closed after the errors {sqlstates}", connection.closed, True)
exit_with_result()
