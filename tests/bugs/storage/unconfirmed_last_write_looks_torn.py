"""A single node loses its last commit if it loses power at once and that write is damaged before the next start.

Without log/end_marker, the disk equals one on which the power loss tore the write, before any acknowledgement (journal/bugs/bug-damaged-log-tail.md).
--control waits for Log::ConfirmTail before the power loss; the node then refuses to start.
"""
import os
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_connection, wait_until
from storage_support import IS_CONTROL, open_group_on_power_loss_disks

with open_group_on_power_loss_disks(15600, 1, ["memory_budget_mb=256"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (note text)")
    execute_sql(connection, "INSERT INTO payments VALUES ('acknowledged')")
    time.sleep(3 if IS_CONTROL else 0)
    group.stop_node(0)
    time.sleep(0.2)
    group.disks[0].run_command("cut_power", keeps_random_subset=False, seed=0)
    segment = max((group.get_node_directory(0) / "log").glob("*.log"))
    with segment.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(512), file.read().index(b"acknowledged") // 512 * 512)
    process = group.start_node(0)
    rows = wait_until(lambda: execute_sql(open_connection([group.base_port], group.password), "SELECT count(*) FROM payments"), 8)
    if process.poll() == 1:
        print("ok   the node refuses to start")
    else:
        check_equal("acknowledged rows", rows, [(1,)])
exit_with_result()
