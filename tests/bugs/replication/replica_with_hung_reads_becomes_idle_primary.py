# flags: long
"""A replica whose table reads hang wins an election, never serves, and keeps the role, although three voters are healthy (C18, C23).

Applying the log reads no table file, so that replica stays fit. After its election TransactionManager::StartPrimary (src/transaction/
transaction_manager.cc) reads the uptime clock, the transaction ids and the prepared transactions without a timeout. Raft sends
heartbeats meanwhile, no commit enters the pipeline, and so CheckDiskTimeout and UpdateFitness see nothing. The script kills and
restarts the primary until the group elects that replica. --control has the same restarts without the hung reads.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_connection, run_command, wait_until
from runtime_support import IS_CONTROL, open_group_on_power_loss_disks, read_server_log

with open_group_on_power_loss_disks(15600, 4, ["memory_budget_mb=256", "sql_thread_count=2", "engine_sync_interval_ms=5000"]) as group:
    ports = [group.base_port + index for index in range(4)]

    def restart_primary():
        """Returns whether the group commits within 90 s of the restart."""
        primary_index = group.get_primary_index()
        group.stop_node(primary_index)
        group.start_node(primary_index)
        time.sleep(1.5)
        print(f"restarted node{primary_index}", flush=True)
        return bool(wait_until(lambda: execute_sql(open_connection(ports, group.password, "read-write"), "INSERT INTO events VALUES (2)"), 90))

    execute_sql(group.connect(), "CREATE TABLE events (amount int)")
    connection = group.connect()
    for number in range(500):  # Enough for several blocks, which no reader has cached.
        execute_sql(connection, f"BEGIN; INSERT INTO events VALUES (1); PREPARE TRANSACTION 'payment-{number}'")
    time.sleep(12)  # The prepares reach a table file on each node.
    faulty_index = (group.get_primary_index() + 1) % 4
    for path in [] if IS_CONTROL else (group.get_node_directory(faulty_index) / "engine").glob("*.sst"):
        group.disks[faulty_index].run_command("add_rule", action="hang", operations=["read"], pattern=f"*{path.name}")
    has_commits = all(restart_primary() for _ in range(20))
    print(f"last log line of node{faulty_index}: {read_server_log(group, faulty_index)[-1][:160]}")
    print(run_command("status", "--dir", group.directory, check=False).stdout)
    check_equal("the group commits within 90 s of each restart of its primary", has_commits, True)
exit_with_result()
