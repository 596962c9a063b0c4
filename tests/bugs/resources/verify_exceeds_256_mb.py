# flags: long
"""`tallydb verify` of a million small rows needs over 256 MB, because kModelBytesPerPass alone is that large."""
import os
import signal
import subprocess

from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, open_group

with open_group(27300, 1) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE events (id int PRIMARY KEY, content text); CREATE INDEX ON events (content)")
    for first_id in range(0, 1_000_000, 1000):
        execute_sql(connection, f"INSERT INTO events SELECT n, md5(n::text) FROM generate_series({first_id}, {first_id + 999}) n")
    group.stop_node(0, signal.SIGTERM)
    process = subprocess.Popen([EXECUTABLE, "verify", "--data-dir", group.get_node_directory(0)])
    _, wait_status, usage = os.wait4(process.pid, 0)
    check_equal("wait status of verify", wait_status, 0)
    check_equal(f"peak memory of {usage.ru_maxrss} KiB is below 256 MiB", usage.ru_maxrss < 256 * 1024, True)
exit_with_result()
