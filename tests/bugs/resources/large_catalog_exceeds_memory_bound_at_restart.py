# flags: long
"""Comments that a role without grants puts on temporary tables take the nodes far above their memory bound after a restart (C66).

Cause (a guess): only the session that adds a comment is admitted. Loading the catalog, and the new primary's removal of temporary
objects, copy it without admission. --control uses comments of 100 bytes.
"""
import os
import time

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from followup_support import IS_CONTROL

BUDGET_MB, COMMENT_SIZE_BYTES = 128, 100 if IS_CONTROL else 500_000


def get_peak_memory_mb(group):
    return [group.get_memory_mb(index, "VmHWM") - group.get_memory_mb(index, "RssFile") for index in range(4)]


with open_group(15600, 4, [f"memory_budget_mb={BUDGET_MB}", "max_message_size_mb=4", "sql_thread_count=2"]) as group:
    administrator = group.connect()
    execute_sql(administrator, "CREATE ROLE analyst LOGIN PASSWORD 'analyst'; CREATE TABLE payments (id serial PRIMARY KEY)")
    connection = psycopg2.connect(host="127.0.0.1", port=administrator.info.port, user="analyst", password="analyst", dbname="tallydb")
    connection.autocommit = True
    deadline = time.monotonic() + 90
    for table_count in range(1000):
        result = try_sql(connection, f"CREATE TEMP TABLE t{table_count} (id int); COMMENT ON TABLE t{table_count} IS %s", [os.urandom(COMMENT_SIZE_BYTES // 2).hex()])
        if isinstance(result, str) or time.monotonic() > deadline:
            break
    print(f"table_count={table_count}, last result={result}, replica reads={[try_sql(group.connect(index), 'TABLE payments') for index in range(4)]}, "
          f"peak_mb={get_peak_memory_mb(group)}")
    for index in range(4):
        group.stop_node(index)
    group.start_group()
    check_equal("a commit after the restart", try_sql(group.connect(), "INSERT INTO payments DEFAULT VALUES"), 1)
    for _ in range(5):
        time.sleep(1)
        for index in range(4):
            try_sql(group.connect(index), "TABLE payments")
    peak_mb = get_peak_memory_mb(group)
    check_equal(f"peak_mb={peak_mb} after the restart is within the bound", max(peak_mb) <= 1.25 * BUDGET_MB + 64, True)
exit_with_result()
