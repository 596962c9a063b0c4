# flags: long
"""With default settings and 1 GiB of memory, an idle node refuses an INSERT below max_message_size_mb (5).

Trigger: the value is a literal, as psycopg2 sends every parameter. The error is 53200. Cause: the text, parse
tree, constant and encoded row count against a total of three times the message size. The script mocks a
control group in its own mount namespace. --control uses 1 MB.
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
    for size_bytes in (1_000_000,) if "--control" in sys.argv else (3_000_000, 4_000_000, 5_000_000):
        result = try_sql(connection, "INSERT INTO documents VALUES (%s, %s)", [size_bytes, "x" * size_bytes])
        check_equal(f"row count of INSERT with size_bytes={size_bytes}", result, 1)
exit_with_result()
