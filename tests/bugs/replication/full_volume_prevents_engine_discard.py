# flags: long
"""A damaged voter whose seed fills the volume never discards its engine, and so is never repaired.

All other voters are intact, and the volume has space for one copy of the data.
Cause: PipelineSupervisor::RepairEngine calls FreeSpaceForSeed only if a download is running at a maintenance
tick. Each attempt starts at one tick and fails with ENOSPC before the next, and that error requests no
discard. With --control, a lower seed_rate_mb_per_second makes the first attempt outlast a tick.
"""
import os
import shutil
import signal
import subprocess
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, wait_until

QUERY = "SELECT sum(length(body)) FROM blobs"
EXPECTED_ROWS = [(32_000_000,)]
SETTINGS = ["log_segment_size_mb=1", "log_retention_seconds=0", "engine_sync_interval_ms=500",
            "minimum_free_space_mb=8", f"seed_rate_mb_per_second={6 if IS_CONTROL else 200}"]

with open_group(4, SETTINGS) as group:
    primary, damaged = group.nodes[:2]
    group.promote_node(primary)
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE blobs (id int PRIMARY KEY, body bytea)")
    for row_id in range(80):
        execute_sql(connection, "INSERT INTO blobs VALUES (%s, %s)", [row_id, os.urandom(400_000)])
    time.sleep(4)  # The purge of the log must not free space later.
    damaged.stop_server(signal.SIGTERM)
    copy = damaged.copy_directory()
    size_bytes = sum(path.stat().st_size for path in copy.rglob("*")) + (16 << 20)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "none", damaged.directory],
                   check=True)
    try:
        shutil.copytree(copy, damaged.directory, dirs_exist_ok=True)
        with open(max(damaged.directory.rglob("*.sst"), key=os.path.getsize), "r+b") as file:
            os.pwrite(file.fileno(), b"x" * 100, 100_000)
        damaged.start_server()
        rows = wait_until(lambda: damaged.query_rows(QUERY), 40)
        print(*[line for line in damaged.log_path.read_text().splitlines() if "seed" in line][-4:],
              f"free_bytes={shutil.disk_usage(damaged.directory).free}", group.get_status_text(primary),
              sep="\n")
        check_equal("rows on the repaired node", rows, EXPECTED_ROWS)
    finally:
        subprocess.run(["umount", "-l", damaged.directory], check=True)
exit_with_result()
