# flags: open long
"""A shared network of 20 Mbit/s needs more than disk_timeout_ms to deliver one row of 7.5 MB to a majority. Each attempt deposes the primary.

Promise: C25 (a slow network that the nodes share causes no handover).
Cause: only the delivery of a whole entry counts as progress. --control writes the same bytes in 16 rows.
"""
import os

import psycopg2

from consensus_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, limit_peer_bandwidth, open_group, require_result,
                               wait_until)

ROW_COUNT = 16 if IS_CONTROL else 1

with open_group(4, ["memory_budget_mb=2048"]) as group:
    primary, connection = group.find_primary(), group.connect()
    execute_sql(connection, "CREATE TABLE documents (body bytea)")
    initial_epoch = group.get_primary_report(primary)["epoch"]
    limit_peer_bandwidth(group.nodes, "20mbit")
    try:
        for _ in range(ROW_COUNT):
            execute_sql(connection, "INSERT INTO documents VALUES (%s)", [os.urandom(7_500_000 // ROW_COUNT)])
    except psycopg2.Error as error:
        print(error)
    report = require_result(wait_until(lambda: group.get_primary_report(primary), 90), "no primary")
    check_equal("elections without a fault", report["epoch"] - initial_epoch, 0)
exit_with_result()
