# flags: long
"""While a node flushes or compacts once a second, its scrub never reports a damaged MANIFEST, and checks no other file (C33, C36).

Scrubber::ConfirmDamage (src/commit/storage/scrubber.cc) requires the same message twice, and the message of ReadSyncedManifest
contains the synced size, which each flush and compaction changes. StartPass then repeats, and never reaches the table files or the
log. The short engine_sync_interval_ms stands in for a high write rate. --control stops the writes after the damage.
"""
import os
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from runtime_support import IS_CONTROL, read_server_log

settings = ["memory_budget_mb=128", "sql_thread_count=1", "engine_sync_interval_ms=300", "scrub_interval_seconds=5"]
with open_group(15600, 4, settings) as group:
    connection, replica_index = group.connect(), (group.get_primary_index() + 1) % 4

    def insert_rows(duration_seconds):
        for _ in range(duration_seconds * 20):
            execute_sql(connection, "INSERT INTO events VALUES (1)")
            time.sleep(0.05)

    execute_sql(connection, "CREATE TABLE events (amount int)")
    insert_rows(3)
    engine_directory = group.get_node_directory(replica_index) / "engine"
    with open(engine_directory / (engine_directory / "CURRENT").read_text().strip(), "r+b") as manifest:
        os.pwrite(manifest.fileno(), bytes([os.pread(manifest.fileno(), 1, 100)[0] ^ 1]), 100)
    time.sleep(20) if IS_CONTROL else insert_rows(60)
    reread_count = sum("will read a file again" in line for line in read_server_log(group, replica_index))
    check_equal(f"seeds_total of the damaged node after reread_count={reread_count}", group.get_metrics(replica_index)["seeds_total"], 1)
exit_with_result()
