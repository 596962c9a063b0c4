# flags: long
"""One read-only statement of a role without privileges deposes a healthy primary.

Trigger: jsonb_object_agg over 14 million rows, which is within the limits and succeeds with release 0.2.0.
Its final step computes for over 10 s without yielding. Every client of the primary is disconnected, also
those of the other event loops.

Cause: the final step of jsonb_object_agg does not yield.
WireServer::PollForBlockedLoops (src/pgwire/wire_server.cc) then makes the whole node unfit, although
its other event loops serve.

--control aggregates 1 million rows.
"""
import psycopg2

from consensus_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, open_connection,
                               open_group)

ROW_COUNT = 1_000_000 if IS_CONTROL else 14_000_000
REPORT_STATEMENT = ("SELECT jsonb_typeof(jsonb_object_agg(id::bigint * 7919 % 1000003, id % 100)) "
                    f"FROM generate_series(1, {ROW_COUNT}) id")


def try_sql(connection, statement):
    try:
        return execute_sql(connection, statement)
    except psycopg2.OperationalError as error:
        return str(error).splitlines()[0]


with open_group(0) as group:
    group.settings = ["memory_budget_mb=16000", "sql_thread_count=4", "busy_poll_us=0"]
    group.found_group([group.create_node() for _ in range(4)])
    payment_connection = group.connect()
    execute_sql(payment_connection,
                "CREATE TABLE payments (amount int); CREATE ROLE reporter LOGIN PASSWORD 'reporter'")
    report_connection = open_connection(group.nodes, "read-write", "reporter", "reporter")
    check_equal("result of the report", try_sql(report_connection, REPORT_STATEMENT), [("object",)])
    check_equal("row count of an INSERT on another connection",
                try_sql(payment_connection, "INSERT INTO payments VALUES (1)"), 1)
    check_equal("handovers", [line for node in group.nodes for line in node.log_path.read_text().splitlines()
                              if "handing over" in line], [])
exit_with_result()
