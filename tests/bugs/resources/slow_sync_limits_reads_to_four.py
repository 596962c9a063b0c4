# flags: long
"""On a disk with a constant latency at any queue depth, three commits a second reduce the rate of cold point reads to an eighth.

Promise: B4; the changelog has no such cost. The disk is not saturated: a sync takes 15 ms and a read 5 ms, all in parallel.
Cause: each log write of over 25 ms sets the target latency of ReadLimitController to 4 ms. No queue depth reaches that, so the
limit falls to kSlowLogMinimumLimit (4), although neither the reads nor the log become faster. With --control, a sync takes 5 ms.
"""
import os
import re
import signal
import subprocess
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result
from storage_support import IS_CONTROL, open_group_on_power_loss_disks

ROW_COUNT, BATCH_ROW_COUNT, SYNC_MS, READ_MS = 300000, 50000, 5 if IS_CONTROL else 15, 5


def measure_read_rate(has_writer):
    is_stopped = threading.Event()

    def insert_rows():
        while has_writer and not is_stopped.wait(0.3):
            execute_sql(connection, "INSERT INTO events VALUES (1)")

    writer = threading.Thread(target=insert_rows)
    writer.start()
    output = subprocess.run(["/usr/lib/postgresql/15/bin/pgbench", "-n", "-c64", "-T5", "-f", group.root / "read.sql", "-h127.0.0.1",
                             f"-p{group.base_port}", "-Utallydb", "tallydb"],
                            env={**os.environ, "PGPASSWORD": group.password}, capture_output=True, text=True, check=True).stdout
    is_stopped.set()
    writer.join()
    return int(re.search(r"tps = (\d+)", output)[1])


with open_group_on_power_loss_disks(15600, 1, ["memory_budget_mb=128", "sql_thread_count=2"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE documents (id int PRIMARY KEY, body text); CREATE TABLE events (id int)")
    for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        execute_sql(connection, f"""INSERT INTO documents SELECT id, repeat(md5(id::text), 30)
                                    FROM generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) id""")
    group.stop_node(0, signal.SIGTERM)
    group.start_node(0)
    connection = group.connect()
    time.sleep(2)
    group.disks[0].run_command("add_rule", action="delay", operations=["sync"], pattern="*", delay_ms=SYNC_MS)
    group.disks[0].run_command("add_rule", action="delay", operations=["read"], pattern="*.sst", delay_ms=READ_MS)
    (group.root / "read.sql").write_text(f"\\set id random(0, {ROW_COUNT - 1})\nSELECT length(body) FROM documents WHERE id = :id;\n")
    idle_rate, writer_rate = measure_read_rate(False), measure_read_rate(True)
    check_equal(f"reads/s beside a writer ({writer_rate}) are at least half of those without ({idle_rate})", 2 * writer_rate >= idle_rate, True)
exit_with_result()
