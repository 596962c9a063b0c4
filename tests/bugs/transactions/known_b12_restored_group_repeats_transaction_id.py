# flags: long race
"""Known B12: a restored group issues an id of its source again, so pg_xact_status calls a lost payment `committed`.

If the source had issued no id before the backup, TransactionIds::StartRange adds no history offset, and the range number
is the clock in centiseconds. The restored node's clock is 15 s behind here, and the script requests the first id in
the same centisecond as on the source, so this is improbable by chance.
"""
import struct
import time
from pathlib import Path

from audit_support import (EXECUTABLE, check_equal, execute_sql, exit_with_result, open_connection,
                           open_group, run_command, wait_until)
from payments_support import IS_CONTROL

OFFSET_SECONDS = 0 if IS_CONTROL else -15
with open_group(17100, 1, ["memory_budget_mb=256", "outcome_retention_seconds=4"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id bigint PRIMARY KEY)")
    run_command("backup", "--dir", group.directory, "--repository", group.root / "repository")
    lost_ids = []
    for payment_id in range(5):
        lost_ids.append(execute_sql(connection, "INSERT INTO payments VALUES (%s) RETURNING pg_current_xact_id()", [payment_id])[0][0])
        time.sleep(1)
    (group.root / "offset").write_bytes(struct.pack("q", OFFSET_SECONDS))
    run_command("restore", "--repository", group.root / "repository", "--data-dir", group.root / "restored", "--port", group.base_port + 100,
                "--set", "memory_budget_mb=256", "--set", "outcome_retention_seconds=4")
    group.start_process(["server", "--data-dir", group.root / "restored"], group.root / "restored.log",
                        {"LD_PRELOAD": str(Path(EXECUTABLE).resolve().with_name("libclock_offset.so")), "CLOCK_OFFSET_PATH": str(group.root / "offset")})
    restored = wait_until(lambda: open_connection([group.base_port + 100], group.password, "read-write"))
    statuses = []
    for lost_id in lost_ids:
        time.sleep(min(20, max(0, (lost_id >> 22) / 100 - OFFSET_SECONDS + 0.001 - time.time())))
        execute_sql(restored, "SELECT pg_current_xact_id()")
        statuses.append(execute_sql(restored, "SELECT pg_xact_status(%s)", [lost_id])[0][0])
    check_equal("stored payments, and statuses of the lost ones", (execute_sql(restored, "SELECT id FROM payments"), statuses), ([], [None] * 5))
exit_with_result()
