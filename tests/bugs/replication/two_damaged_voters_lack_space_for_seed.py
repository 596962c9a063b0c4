# flags: open long
"""Two damaged voters of three that both lack the space for a seed stay unrepaired.

Cause: a voter keeps its damaged engine while only one other engine is current. --control gives them that space.
"""
import contextlib
import os
import shutil
import signal
import subprocess
import time

import psycopg2

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, wait_until

SETTINGS = ["log_segment_size_mb=1", "log_retention_seconds=0", "engine_sync_interval_ms=500", "minimum_free_space_mb=8"]

with open_group(3, SETTINGS) as group, contextlib.ExitStack() as mounts:
    group.commit_sql("CREATE TABLE blobs (id int PRIMARY KEY, body bytea)")
    for row_id in range(80):
        insertion = f"INSERT INTO blobs VALUES ({row_id}, '\\x{os.urandom(400_000).hex()}') ON CONFLICT DO NOTHING; SELECT 1"
        assert wait_until(lambda: group.commit_sql(insertion))  # A slow primary can hand over.
    time.sleep(4)  # The purge of the log must not free space later.
    primary = group.find_primary()
    damaged_nodes = [node for node in group.nodes if node is not primary]
    for node in damaged_nodes:
        node.stop_server(signal.SIGTERM)
        copy = node.copy_directory()
        size_bytes = sum(path.stat().st_size for path in copy.rglob("*")) + ((200 if IS_CONTROL else 16) << 20)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "none", node.directory], check=True)
        mounts.callback(subprocess.run, ["umount", "-l", node.directory], check=True)
        shutil.copytree(copy, node.directory, dirs_exist_ok=True)
        with open(max(node.directory.rglob("*.sst"), key=os.path.getsize), "r+b") as file:
            os.pwrite(file.fileno(), b"x" * 100, 100_000)
    for node in damaged_nodes:
        node.confirm_directory()
        node.start_server()

    def is_repaired(node):
        with contextlib.suppress(psycopg2.Error):
            return node.query_rows("SELECT sum(length(body)) FROM blobs") == [(32_000_000,)]

    are_repaired = wait_until(lambda: all([is_repaired(node) for node in damaged_nodes]), 60)
    print(*[line for line in damaged_nodes[0].log_path.read_text().splitlines() if "damaged" in line][-3:], sep="\n")
    check_equal("both voters are repaired", bool(are_repaired), True)
exit_with_result()
