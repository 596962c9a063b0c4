# flags: long
"""The audit log drops records while nothing reads the node's stderr.

Cause: no statement waits for that reader, and the queue has a limit. --control reads stderr.
"""
import itertools
import json
import subprocess
import sys

from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, open_group

with open_group(24780, 1, ["memory_budget_mb=256", "audit_superusers=true"]) as group:
    group.stop_node(0)
    group.processes.append(subprocess.Popen([EXECUTABLE, "server", "--data-dir", str(group.get_node_directory(0))],
                                            stderr=subprocess.DEVNULL if "--control" in sys.argv else subprocess.PIPE))
    connection = group.connect()
    for _ in range(1000):
        execute_sql(connection, "SELECT " + ", ".join(["current_user"] * 1000))
    check_equal("dropped records", group.get_metrics(0)["audit_records_dropped_total"], 0)
    if "--control" not in sys.argv and group.get_metrics(0)["audit_records_dropped_total"] == 0:
        execute_sql(connection, "SELECT session_user")
        records = (json.loads(line.removeprefix(b"AUDIT: ")) for line in group.processes[-1].stderr if line.startswith(b"AUDIT: "))
        earlier_records = list(itertools.takewhile(lambda record: "session_user" not in record.get("statement", ""), records))
        check_equal("delivered records of the queries", sum("current_user" in record.get("statement", "") for record in earlier_records), 1000)
exit_with_result()
