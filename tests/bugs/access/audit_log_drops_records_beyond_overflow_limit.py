# flags: open long
"""The audit log drops the records of data access once 512 MiB of them are unread, which is their half of the overflow files.

Promise: O83 (each audited statement has a record).
Cause: no statement waits for the reader of stderr, and the queue has a limit. --control reads stderr.
"""
import subprocess

from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, open_group
from clients_support import IS_CONTROL

STATEMENT = "SELECT " + ", ".join(f"1 AS column_{index:053}" for index in range(250))  # Its record has 16 KB.

with open_group(24780, 1, ["memory_budget_mb=256", "audit_superusers=true"]) as group:
    group.stop_node(0)
    group.processes.append(subprocess.Popen([EXECUTABLE, "server", "--data-dir", str(group.get_node_directory(0))],
                                            stderr=subprocess.DEVNULL if IS_CONTROL else subprocess.PIPE))
    connection = group.connect()
    for _ in range(36000):
        execute_sql(connection, STATEMENT)
    check_equal("dropped records", group.get_metrics(0)["audit_records_dropped_total"], 0)
exit_with_result()
