# flags: long
"""Three voters: one is dead, one has just replaced its damaged log by a seed, and the primary restarts."""
import os
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until

with open_group(22690, 3, ["memory_budget_mb=128", "log_segment_size_mb=1", "log_retention_seconds=1", "seed_rate_mb_per_second=2"]) as group:
    connection = group.connect()
    primary, dead, seeded = [(group.get_primary_index() + offset) % 3 for offset in range(3)]
    execute_sql(connection, "CREATE TABLE t (payload text)")
    for _ in range(3):
        execute_sql(connection, "INSERT INTO t VALUES (repeat('Q', 3000))")
    time.sleep(0.5)
    group.stop_node(seeded)
    for path in (group.get_node_directory(seeded) / "log").glob("*.log"):
        path.write_bytes(path.read_bytes().replace(b"QQQQ", b"QRQQ", 1))
    for _ in range(20):
        execute_sql(connection, "INSERT INTO t VALUES (%s)", [os.urandom(200000).hex()])
    wait_until(lambda: group.get_metrics(primary)['log_index{position="first"}'] > 15)
    group.confirm_node(seeded)
    group.start_node(seeded)
    time.sleep(1)
    group.stop_node(dead)
    deadline = time.monotonic() + 60
    while "installed a seed" not in (group.directory / f"node{seeded}.log").read_text() and time.monotonic() < deadline:
        pass
    group.stop_node(primary)
    group.confirm_node(primary)
    group.start_node(primary)
    check_equal("row count within 15 s", wait_until(lambda: execute_sql(group.connect(None, 1), "SELECT count(*) FROM t"), 15), [(23,)])
    group.start_node(dead)
    check_equal("row count after the dead node returns", execute_sql(group.connect(), "SELECT count(*) FROM t"), [(23,)])
exit_with_result()
