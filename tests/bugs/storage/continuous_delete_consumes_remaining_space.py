# flags: open long race
"""DELETEs without a pause use up the remaining space of a full disk before their compaction starts (O53).

Trigger: as in batched_delete_consumes_remaining_space.py, without the pause between the batches.
Cause: the deletions reach a quarter of minimum_free_space_mb within two seconds. The oldest file of level 0 then does
not fit a second time, so StepwiseCompaction cannot split it. --control pauses for 0.2 s.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql, wait_until
from storage_support import IS_CONTROL, fill_volume, get_free_mb, open_group_on_volumes

ROW_COUNT, BATCH_ROW_COUNT, FREE_MB = 1000000, 10000, 94
SETTINGS = ["memory_budget_mb=1024", "sql_thread_count=2", "minimum_free_space_mb=96", "log_segment_size_mb=8"]

with open_group_on_volumes(15600, 1500, 1, SETTINGS) as group:
    connection, directory = group.connect(), group.get_node_directory(0)
    execute_sql(connection, """CREATE TABLE accounts (id int); CREATE TABLE events (id int PRIMARY KEY, request text, reference text);
                               CREATE INDEX ON events (request); CREATE INDEX ON events (reference)""")
    for first_id in range(0, ROW_COUNT, 100000):
        execute_sql(connection, f"""INSERT INTO events SELECT n, md5(n::text) || md5(n || 'a'), md5(n || 'b') || md5(n || 'c')
                                    FROM generate_series({first_id}, {first_id + 99999}) n""")
    for number in range(10):  # The node purges its log meanwhile.
        time.sleep(1)
        if get_free_mb(directory) > FREE_MB + 1:
            fill_volume(directory / f"foreign_file_{number}", FREE_MB)
    deleted_count = 0
    while deleted_count < ROW_COUNT:
        statement = f"DELETE FROM events WHERE id >= {deleted_count} AND id < {deleted_count + BATCH_ROW_COUNT}"
        if not wait_until(lambda: time.sleep(0.2 if IS_CONTROL else 0) or try_sql(connection, statement) == BATCH_ROW_COUNT, 70):
            break
        deleted_count += BATCH_ROW_COUNT
    check_equal(f"rows deleted before 70 s of refusals, free_mb={get_free_mb(directory)}", deleted_count, ROW_COUNT)
    check_equal("rows inserted within 20 s", wait_until(lambda: execute_sql(connection, "INSERT INTO accounts VALUES (0)"), 20), 1)
exit_with_result()
