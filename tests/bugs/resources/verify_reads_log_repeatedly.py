# flags: long
"""`tallydb verify` must read each file a constant number of times. It read the whole log for each 48 MiB of its keys."""
import os
import re
import signal
import subprocess
from pathlib import Path

from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, open_group

with open_group(27300, 1) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE events (id int PRIMARY KEY, content text); CREATE INDEX ON events (content)")
    for first_id in range(0, 4_000_000, 1000):
        execute_sql(connection, f"INSERT INTO events SELECT n, md5(n::text) FROM generate_series({first_id}, {first_id + 999}) n")
    group.stop_node(0, signal.SIGTERM)
    node_directory = Path(group.get_node_directory(0))
    stored_bytes = sum(path.stat().st_size for path in node_directory.rglob("*") if path.is_file())
    process = subprocess.Popen([EXECUTABLE, "verify", "--data-dir", node_directory])
    os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
    read_bytes = int(re.search(r"rchar: (\d+)", Path(f"/proc/{process.pid}/io").read_text())[1])
    check_equal("exit code of verify", process.wait(), 0)
    check_equal(f"verify read {read_bytes} bytes, at most 6 times the {stored_bytes} stored ones", read_bytes <= 6 * stored_bytes, True)
exit_with_result()
