# flags: open
"""sysbench's bulk_insert sends statements of 512 KiB, and must run with 8 threads."""
import os
import subprocess

from audit_support import check_equal, exit_with_result, open_group

BASE_PORT = int(os.environ.get("BASE_PORT", 15600))

with open_group(base_port=BASE_PORT, settings=["memory_budget_mb=2048"]) as group:
    connection = group.connect()
    command = ["sysbench", "bulk_insert", "--threads=8", "--time=3", "--db-driver=pgsql", "--pgsql-host=127.0.0.1",
               f"--pgsql-port={connection.info.port}", f"--pgsql-user={connection.info.user}",
               f"--pgsql-password={connection.info.password}", f"--pgsql-db={connection.info.dbname}"]
    subprocess.run([*command, "prepare"], check=True, capture_output=True)
    result = subprocess.run([*command, "run"], capture_output=True, text=True, timeout=40)
    errors = [line[:200] for line in result.stdout.splitlines() if line.startswith("FATAL")]
    check_equal("exit code and first error", (result.returncode, errors[:1]), (0, []))
exit_with_result()
