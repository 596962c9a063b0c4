# flags: long
"""A connected change stream that works through a backlog fails in an idle group, because the node purges the entries after its last token.

Trigger: one burst of 40 MB, and a consumer that reads 2 MB/s without a pause. There is no fault, and the log is far below its size limit.
Promise: configuration.md, log_retention_seconds: a segment is not purged if "a change stream needs it". log-dump.md: "While the command
runs, its nodes keep the entry of its last token in an idle group too, so that time counts from its exit".
Cause: ChangeFollower::ReadBatch calls HoldTokenEntry only after an empty batch, so a follower that lags never renews its hold.
--control reads at full speed.
"""
import subprocess
import sys
import time

from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, open_group

IS_CONTROL = "--control" in sys.argv
ROW_COUNT = 400
SETTINGS = ["memory_budget_mb=256", "log_retention_seconds=5", "log_segment_size_mb=1", "log_retention_size_mb=1000", "engine_sync_interval_ms=500"]

with open_group(17400, 1, SETTINGS) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY, document text)")
    follower = subprocess.Popen([EXECUTABLE, "log", "dump", "--follow", "--dir", group.directory], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    group.processes.append(follower)
    time.sleep(2)
    for payment_id in range(ROW_COUNT):
        execute_sql(connection, "INSERT INTO payments SELECT %s, string_agg(md5(random()::text), '') FROM generate_series(1, 3200)", [payment_id])
    row_count = 0
    for line in follower.stdout:
        row_count += line.count('"table":"payments"')
        if row_count == ROW_COUNT:
            follower.kill()
        time.sleep(0 if IS_CONTROL else 0.05)
    check_equal("streamed rows and error text", (row_count, follower.stderr.read()), (ROW_COUNT, ""))
exit_with_result()
