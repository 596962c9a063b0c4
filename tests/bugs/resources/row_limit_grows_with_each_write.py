# flags: long
"""With default settings and 1 GiB of memory, rows that grow with each write exceed the memory bound (C66).

The cause is that of default_settings_exceed_memory_bound. This script also rejects a fix whose row limit
follows the widest value seen, here a table definition above 6 MiB. It mocks a control group in its own mount
namespace. --control omits the comments, and also fails while no row limit follows the budget.
"""
import os
import subprocess
import sys
from pathlib import Path

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/sys/fs/cgroup"], check=True)
for directory in (Path("/sys/fs/cgroup"), Path("/sys/fs/cgroup/memory")):
    directory.mkdir(exist_ok=True)
    (directory / "memory.max").write_text(str(1 << 30))

with open_group(15600, 1, []) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE documents (id int PRIMARY KEY, body text)")
    for column in () if "--control" in sys.argv else ("id", "body"):
        execute_sql(connection, f"COMMENT ON COLUMN documents.{column} IS %s", ["x" * 3_200_000])
    statement = "BEGIN; INSERT INTO documents VALUES (1, repeat('x', %s))"
    size_bytes = 6_000_000
    while size_bytes < 50_000_000 and try_sql(connection, statement, [size_bytes + 250_000]) == 1:
        size_bytes += 250_000
        execute_sql(connection, "ROLLBACK")
    execute_sql(connection, "ROLLBACK")
    execute_sql(connection, statement + "; COMMIT", [size_bytes])
    try_sql(connection, "UPDATE documents SET id = 2 RETURNING *")
    peak_mb = group.get_memory_mb(0, "VmHWM") - group.get_memory_mb(0, "RssFile")
    check_equal(f"accepted size_bytes={size_bytes} is at most 7 MiB", size_bytes <= 7 << 20, True)
    check_equal(f"peak_mb={peak_mb} is at most 224", peak_mb <= 224, True)
exit_with_result()
