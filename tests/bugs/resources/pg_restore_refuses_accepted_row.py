"""With default settings and 1 GiB of memory, pg_restore cannot restore the dump of the same node (S66).

Trigger: one bytea value of 2.7 MB, far below the row limit; its table is restored empty. Cause: pg_restore
sends a line of an uncompressed archive as one CopyData message, and its hexadecimal text exceeds the default
max_message_size_mb of 5. The script mocks a control group in its own mount namespace. --control uses 2 MB.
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
POSTGRESQL_BIN = Path(os.environ.get("POSTGRESQL_BIN", "/usr/lib/postgresql/15/bin"))

with open_group(15600, 1, []) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE receipts (id int PRIMARY KEY, image bytea)")
    execute_sql(connection, "INSERT INTO receipts VALUES (1, 'x'), (2, repeat('x', %s)::bytea)",
                [2_000_000 if "--control" in sys.argv else 2_700_000])
    dsn = f"host=127.0.0.1 port={group.base_port} user=tallydb dbname=tallydb password={group.password}"
    archive_path = group.root / "archive"
    subprocess.run([POSTGRESQL_BIN / "pg_dump", "-Fc", "-Z0", "-f", archive_path, dsn], check=True)
    execute_sql(connection, "DROP TABLE receipts")
    result = subprocess.run([POSTGRESQL_BIN / "pg_restore", "-d", dsn, archive_path])
    check_equal("exit code of pg_restore", result.returncode, 0)
    check_equal("restored row count", try_sql(connection, "SELECT count(*) FROM receipts"), [(2,)])
exit_with_result()
