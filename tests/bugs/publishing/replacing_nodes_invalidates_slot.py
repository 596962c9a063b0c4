# flags: open
"""Replacing the nodes one by one, as the runbook says, invalidates a slot that is 1 KB behind and within every limit.

Its consumer, which was stopped for the maintenance, gets 55000 and must copy the tables again. No command warns.

Promise: S152 (a slot keeps the log on every node, and is lost only past a limit or at low disk space), S144.
Cause: a seed has only the log after its checkpoint, whatever the retention holds (retention_holds.h). A sender reads
older entries from peers, but nothing copies them, and `member replace` removes their last holder. MaintainSlot
(replication_slots.cc) then invalidates the slot.
--control replaces only two of the three nodes.
"""
import signal
import sys
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_connection, open_group, run_command, wait_until
from publisher_support import StreamError, read_slot

IS_CONTROL = "--control" in sys.argv
PEER_PORT_OFFSET = 10

# These settings purge the group's first log segment at once instead of after 300 s.
with open_group(24000, 3, ["memory_budget_mb=256", "log_segment_size_mb=1", "log_retention_seconds=0"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY); CREATE PUBLICATION capture FOR TABLE payments; CREATE TABLE filler (body text)")
    for _ in range(6):
        execute_sql(connection, "INSERT INTO filler VALUES (repeat('x', 500000))")
    assert wait_until(lambda: all(group.get_metrics(index)['log_index{position="first"}'] > 1 for index in range(3)))
    execute_sql(connection, "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    execute_sql(connection, "INSERT INTO payments VALUES (1)")

    ports = [group.base_port + index for index in range(3)]
    for index in range(2 if IS_CONTROL else 3):
        old_peer = f"127.0.0.1:{ports[index] + PEER_PORT_OFFSET}"
        ports[index], directory = group.base_port + 3 + index, group.get_node_directory(3 + index)
        run_command("init", "--data-dir", directory, "--host", "127.0.0.1", "--port", ports[index], "--join", old_peer,
                    "--credentials", group.get_node_directory(index) / "group.pem", "--non-voter")
        group.start_node(3 + index)
        run_command("promote", "--data-dir", group.get_node_directory(3 if index == 2 else 2), "--timeout", 30)
        result = run_command("member", "replace", "--data-dir", directory, "--member", old_peer, check=False)
        if result.returncode != 0 and "slot" in result.stderr:
            sys.exit(0)  # A refusal that names the slot is a safe fix.
        assert result.returncode == 0, result.stderr
        group.stop_node(index, signal.SIGTERM)

    time.sleep(3)
    connection = wait_until(lambda: open_connection(ports, group.password, "read-write"))
    check_equal("wal_status", execute_sql(connection, "SELECT wal_status FROM pg_replication_slots"), [("reserved",)])
    try:
        result = [change.new_row for transaction in read_slot(connection, "capture", "capture") for change in transaction.changes]
    except StreamError as error:
        result = str(error)
    check_equal("the stream", result, [("1",)])
exit_with_result()
