"""Known A3: the node purges its log behind a damaged archive file, and no log line or metric reports the damage.

Nothing reads an archive file again before the purge (src/backup/log_archiver.cc), not even after a restart.
"""
import os
import re
import signal
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command, wait_until
from payments_support import IS_CONTROL

SETTINGS = ["memory_budget_mb=256", "log_archive_directory={root}/repository", "log_segment_size_mb=1", "log_retention_seconds=1", "engine_sync_interval_ms=300"]
with open_group(17100, 1, SETTINGS) as group:
    repository, connection = group.root / "repository", group.connect()
    execute_sql(connection, "CREATE TABLE payments (id bigserial PRIMARY KEY, memo text)")
    run_command("backup", "--dir", group.directory, "--repository", repository)

    def archive_payments(count):
        for _ in range(count):
            execute_sql(connection, "INSERT INTO payments (memo) VALUES (%s)", [os.urandom(25_000).hex()])
        wait_until(lambda: group.get_metrics(0)["log_archive_lag_entries"] == 0)

    archive_payments(4)
    path = max((path for path in repository.rglob("*") if path.is_file() and "backups" not in path.parts), key=lambda path: path.stat().st_size)
    archive_payments(1)
    if not IS_CONTROL:
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    group.stop_node(0, signal.SIGTERM)
    group.start_group()
    connection = group.connect()
    archive_payments(95)
    time.sleep(5)
    first_line = run_command("log", "dump", "--data-dir", group.get_node_directory(0), "--json").stdout.split("\n")[0]
    messages = re.findall(r".*archive.*", (group.directory / "node0.log").read_text())
    is_reported = group.get_metrics(0)["log_archive_gap_entries"] > 0 or any(re.search("warn|error", text, re.I) for text in messages)
    result = run_command("restore", "--repository", repository, "--data-dir", group.root / "restored", check=False)
    print(f"file {path.name}; the node's log starts with {first_line[:30]}; {result.stderr.strip()[-200:]}")
    check_equal("the restore succeeds, or the node has reported the damage", result.returncode == 0 or is_reported, True)
exit_with_result()
