# flags: long
"""A voter behind every log's start permits an engine discard, which leaves one current engine. --control stops that voter."""
import os
import shutil
import signal
import subprocess
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
SETTINGS = ["log_segment_size_mb=1", "log_retention_seconds=0", "log_retention_size_mb=2", "engine_sync_interval_ms=500",
            "minimum_free_space_mb=8", "seed_rate_mb_per_second=2"]
with open_group(3, SETTINGS) as group:
    primary, damaged, outdated = group.nodes
    group.promote_node(primary)
    group.isolate_nodes([outdated])
    connection = group.connect([primary])
    execute_sql(connection, "CREATE TABLE blobs (id int PRIMARY KEY, body bytea)")
    for row_id in range(80):
        execute_sql(connection, "INSERT INTO blobs VALUES (%s, %s)", [row_id, os.urandom(400_000)])
    time.sleep(5)
    print("log bytes", [sum(p.stat().st_size for p in (n.directory / "log").iterdir()) for n in group.nodes])
    damaged.stop_server(signal.SIGTERM)
    copy = damaged.copy_directory()
    size_bytes = sum(path.stat().st_size for path in copy.rglob("*")) + (16 << 20)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "none", damaged.directory], check=True)
    try:
        shutil.copytree(copy, damaged.directory, dirs_exist_ok=True)
        with open(max(damaged.directory.rglob("*.sst"), key=os.path.getsize), "r+b") as file:
            os.pwrite(file.fileno(), b"x" * 100, 100_000)
        group.drop_messages([(primary, outdated), (outdated, primary)], replaces_rules=True)
        if IS_CONTROL:
            outdated.stop_server()
        damaged.start_server()
        has_decision = wait_until(lambda: any(text in damaged.log_path.read_text() for text in ("removing the damaged", "must stay for now")), 20)
        for node in (damaged, outdated):
            print(*node.log_path.read_text().splitlines()[-5:], sep="\n")
        print(group.get_status_text(primary))
        require_result(has_decision, "no discard decision")
        check_equal("engine is discarded", "removing the damaged" in damaged.log_path.read_text(), False)
    finally:
        subprocess.run(["umount", "-l", damaged.directory], check=True)
exit_with_result()
