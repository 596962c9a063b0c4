"""`log dump` of a running node fails if the node purges a segment that the command has not read yet.

Cause: the command reads the files directly, and the node recycles them without knowing of it. Here a full pipe delays the command.
--control purges nothing.
"""
import subprocess

from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, open_group, wait_until
from storage_support import IS_CONTROL

settings = ["memory_budget_mb=128", "log_segment_size_mb=1", "log_retention_size_mb=8", "engine_sync_interval_ms=200"]
with open_group(15600, 1, settings) as group:
    def insert_rows(statement_count):
        for _ in range(statement_count):
            execute_sql(connection, "INSERT INTO events SELECT repeat('x', 1000) FROM generate_series(1, 600)")

    connection, directory = group.connect(), group.get_node_directory(0)
    execute_sql(connection, "CREATE TABLE events (payload text)")
    insert_rows(6)
    last_segment = max(directory.glob("log/*.log"))
    dump = subprocess.Popen([EXECUTABLE, "log", "dump", "--data-dir", directory, "--json"], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert dump.stdout.read(1), "log dump has no output"
    if not IS_CONTROL:
        insert_rows(20)
        assert wait_until(lambda: not last_segment.exists()), f"{last_segment} was not purged"
    error_output = dump.communicate(timeout=60)[1]
    check_equal("result of log dump", (dump.returncode, error_output), (0, b""))
exit_with_result()
