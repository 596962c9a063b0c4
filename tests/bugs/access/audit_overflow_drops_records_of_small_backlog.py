# flags: long
"""The audit log drops records although stderr is read faster than the node writes it, and at most 40 MB are waiting.

The reader of stderr stalls for 40 MB of records, and then reads 5% more than the node produces. The backlog only shrinks, but after 512 MiB of
further records, the node drops every record of a login or of data access until the reader has caught up.

Promise: O83 and docs/diagnosis.md (a node queues 8 MB in memory and then 1 GiB in `audit-spool-overflow`, of which logins and data access
can use half; only records beyond that are dropped).
Cause: AddToAuditOverflow (src/base/audit_log.cc) compares the size of the file with the limit. AuditOverflow frees delivered lines only when
no line remains. For the same reason, a restart repeats up to 1 GiB of delivered records.
--control lets the reader catch up at once after its stall.
"""
import os
import subprocess

from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, open_group
from clients_support import IS_CONTROL

STATEMENT = "SELECT " + ", ".join(f"1 AS column_{index:053}" for index in range(250))
RECORD_SIZE_BYTES = 16600
STALLED_RECORD_COUNT = 2400

with open_group(24780, 1, ["memory_budget_mb=256", "audit_superusers=true"]) as group:
    group.stop_node(0)
    process = subprocess.Popen([EXECUTABLE, "server", "--data-dir", str(group.get_node_directory(0))], stderr=subprocess.PIPE)
    group.processes.append(process)
    connection = group.connect()
    delivered_count = 0
    for written_count in range(1, 37000):
        execute_sql(connection, STATEMENT)
        if written_count <= STALLED_RECORD_COUNT:
            continue
        target_count = written_count if IS_CONTROL else int((written_count - STALLED_RECORD_COUNT) * 1.05)
        while delivered_count < min(target_count, written_count - 1):
            delivered_count += os.read(process.stderr.fileno(), 65536).count(b'"event":"superuser"')
        if written_count % 50 == 0 and group.get_metrics(0)["audit_records_dropped_total"] > 0:
            break
    backlog_mb = (written_count - delivered_count) * RECORD_SIZE_BYTES // 10**6
    check_equal(f"dropped records at written_count={written_count} backlog_mb={backlog_mb}", group.get_metrics(0)["audit_records_dropped_total"], 0)
exit_with_result()
