# flags: long
"""While nothing reads stderr, audit records of reads fill the data volume, and commits fail.

The volume has 400 MB free. Only SELECT statements run, and `audit-spool-overflow` takes the space that the log needs. Release 0.4.0 drops
those records, and keeps committing.

Promise: O83 (no statement depends on the reader of stderr); docs/diagnosis.md (records that the data volume refuses are dropped).
Cause: AddToAuditOverflow (src/base/audit_log.cc) writes up to 512 MiB or 1 GiB, without regard to the free space below which the node refuses commits.
--control reads stderr.
"""
import pathlib
import subprocess
import tempfile
import time

import audit_support
from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, open_group, try_sql
from clients_support import IS_CONTROL

STATEMENT = "SELECT " + ", ".join(f"1 AS column_{index:053}" for index in range(250))

audit_support.PARENT_DIRECTORY = volume = pathlib.Path(tempfile.mkdtemp())
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=450m", "tmpfs", volume], check=True)
try:
    with open_group(24780, 1, ["memory_budget_mb=256", "log_segment_size_mb=4", "audit_superusers=true"]) as group:
        group.stop_node(0)
        group.processes.append(subprocess.Popen([EXECUTABLE, "server", "--data-dir", str(group.get_node_directory(0))],
                                                stderr=subprocess.DEVNULL if IS_CONTROL else subprocess.PIPE))
        connection = group.connect()
        execute_sql(connection, "CREATE TABLE payments (id int); INSERT INTO payments VALUES (0)")
        for _ in range(30000):
            try_sql(connection, STATEMENT)
        time.sleep(2)
        check_equal("the result of an INSERT", try_sql(connection, "INSERT INTO payments VALUES (1)"), 1)
finally:
    subprocess.run(["umount", "--lazy", volume], check=True)
exit_with_result()
