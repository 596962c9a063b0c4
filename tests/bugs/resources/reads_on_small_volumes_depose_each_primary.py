# flags: open long race
"""16 readers on equal, healthy volumes of 100 IOPS depose each primary after two seconds, for as long as they run.

Promise: C25 (a delay that follows the role twice ends the handovers for ten minutes, unless it grows fourfold or exceeds 2 s).
Cause: is_disk_idle counts only bytes. 100 random reads a second saturate this volume with under 1 MiB/s, so
HandoverPolicy::GetDelayLimit skips the hold-down, although each primary has the same delay of about 170 ms.
With --control, the volumes have 300 IOPS.
"""
import contextlib
import random
import sys
import threading
import time

import psycopg
from limits_support import IS_CONTROL, LimitedGroup, run_command

ROW_COUNT, BATCH_ROW_COUNT, READER_COUNT, LOAD_SECONDS = 200000, 50000, 16, 20
is_stopped = threading.Event()


def repeat_statement(statement, pause_seconds):
    while not is_stopped.wait(0.2):
        with contextlib.suppress(psycopg.Error), group.connect() as connection:
            while not is_stopped.wait(pause_seconds):
                connection.execute(statement.format(random.randrange(ROW_COUNT)))


with LimitedGroup(node_count=3, cores_per_node=3, volume_mb=900, memory_budget_mb=128, max_message_size_mb=5,
                  minimum_free_space_mb=64, log_segment_size_mb=8) as group:
    group.execute_sql("CREATE TABLE documents (id int PRIMARY KEY, body text); CREATE TABLE events (id int)")
    for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        group.execute_sql(f"""INSERT INTO documents SELECT id, repeat(md5(id::text), 30)
                              FROM generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) id""")
    time.sleep(6)
    for node in group.nodes:
        run_command("sync", "--file-system", node.volume)
        node.drop_page_cache()
        node.limit_volume(mib_per_second=0, iops=300 if IS_CONTROL else 100)
    initial_epoch = group.get_epoch()
    clients = [("INSERT INTO events VALUES ({})", 0.1)] + [("SELECT length(body) FROM documents WHERE id = {}", 0)] * READER_COUNT
    for client in clients:
        threading.Thread(target=repeat_statement, args=client, daemon=True).start()
    time.sleep(LOAD_SECONDS)
    is_stopped.set()
    handover_count = group.get_epoch() - initial_epoch
    print("\n".join(group.list_log_lines("handing over")))
if handover_count > 3:
    print(f"FAIL: the load changed the primary {handover_count} times in {LOAD_SECONDS} s")
    sys.exit(1)
