# flags: long
"""A node whose control group has reached its task limit aborts at a new connection or its first large transaction.

Cause: ThreadExecutor::WakeThread (base/executor.cc) starts the thread of an executor such as "staging" on demand, and
nothing catches std::system_error. Every replica starts that thread for the same entry. --control sets no limit.
WireServer::SelectShard starts an event loop likewise, and a statement waits for the first thread of BlockingPool.
Needs root and the pids controller.
"""
import time
import uuid
from pathlib import Path

from audit_support import check_equal, execute_sql, exit_with_result, open_connection, open_group, try_sql, wait_until
from storage_support import IS_CONTROL, find_own_control_group, read_server_log

control_groups = [find_own_control_group() / f"tallydb-test-{uuid.uuid4()}" for _ in range(4)]
try:
    with open_group(15600, 4, ["memory_budget_mb=128", "sql_thread_count=2"]) as group:
        connection = group.connect()
        execute_sql(connection, "CREATE TABLE events (id int PRIMARY KEY, content text); INSERT INTO events VALUES (0)")
        time.sleep(1)
        for index, path in enumerate(control_groups):
            path.mkdir()
            (path / "cgroup.procs").write_text(str(group.get_pid(index)))
            if not IS_CONTROL:
                (path / "pids.max").write_text("1")  # An exiting thread does not permit a new one.
        for index in range(4):
            clients = [wait_until(lambda: open_connection([group.base_port + index], group.password), 5) for _ in range(3)]
            check_equal(f"results of new connections to node index={index}",
                        [client and try_sql(client, "SELECT 1") for client in clients], [[(1,)]] * 3)
            if not all(clients):
                exit_with_result()
        result = try_sql(connection, """SET statement_timeout = '10s';
            INSERT INTO events SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 20000) n""")
        time.sleep(2)
        aborted_indexes = [index for index in range(4) if any("std::system_error" in line for line in read_server_log(group, index))]
        check_equal(f"nodes that aborted, result={result}", aborted_indexes, [])
        check_equal("inserted rows", result, 20000)
finally:
    for path in filter(Path.exists, control_groups):
        path.rmdir()
exit_with_result()
