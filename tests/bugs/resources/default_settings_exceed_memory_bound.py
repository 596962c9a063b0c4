# flags: long
"""With default settings on a machine with 1 GiB, one wide row takes a node far above its memory bound (C66).

The default budget is an eighth of the memory, but the limits of messages and large values do not follow it. A row that was
stored under higher limits must stay usable. The script mocks a control group in a mount namespace of its own.
--control uses a narrow row.
"""
import io
import os
import subprocess
import sys
from pathlib import Path

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from runtime_support import IS_CONTROL

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/sys/fs/cgroup"], check=True)
SCHEMA = "CREATE TABLE documents (id int PRIMARY KEY, version int, body text)"


def set_machine_memory(size_mb):
    for directory in (Path("/sys/fs/cgroup"), Path("/sys/fs/cgroup/memory")):
        directory.mkdir(exist_ok=True)
        (directory / "memory.max").write_text(str(size_mb << 20))


set_machine_memory(1024)
with open_group(15600, 1, []) as group:
    connection = group.connect()
    execute_sql(connection, SCHEMA)
    for size_mb in (1,) if IS_CONTROL else (5, 7, 15, 100):
        result = try_sql(connection, "INSERT INTO documents VALUES (%s, 1, repeat('x', %s))", [size_mb, size_mb * 1_000_000])
        peak_mb = group.get_memory_mb(0, "VmHWM") - group.get_memory_mb(0, "RssFile")
        check_equal(f"size_mb={size_mb}: result={result}, peak_mb={peak_mb} is within the bound", peak_mb <= 224, True)
    rows = ", ".join(f"({number}, 1, 'a' || 'b')" for number in range(1000, 16_000))
    check_equal("a statement with 160,000 tokens", try_sql(connection, f"INSERT INTO documents VALUES {rows}"), 15_000)

with open_group(15600, 1, ["max_message_size_mb=128"]) as group:
    execute_sql(group.connect(), SCHEMA + "; INSERT INTO documents VALUES (1, 1, repeat('x', 30000000))")
    config_path = next(group.get_node_directory(0).glob("*.toml"))
    config_path.write_text(config_path.read_text().replace("max_message_size_mb = 128", ""))
    for statement in ("UPDATE documents SET version = 100000 WHERE id = 1", "SELECT * FROM documents ORDER BY version", None):
        group.stop_node(0)
        group.start_node(0)
        if statement:
            result = try_sql(group.connect(), statement)
            check_equal(f"rows of {statement}", len(result) if isinstance(result, list) else result, 1)
    output = io.StringIO()
    group.connect().cursor().copy_to(output, "documents")
    check_equal("COPY returns the wide row", len(output.getvalue()) > 30_000_000, True)
exit_with_result()
