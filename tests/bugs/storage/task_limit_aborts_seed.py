# flags: long
"""A node whose control group has reached its task limit aborts when it installs a seed.

Cause: opening the storage starts the threads of the engine and of the stage pool, and nothing catches std::system_error.
--control sets no limit. Needs root and the pids controller.
"""
import os
import signal
import time
import uuid

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from storage_support import IS_CONTROL, find_own_control_group, read_server_log

SETTINGS = ["memory_budget_mb=128", "sql_thread_count=2", "log_segment_size_mb=1", "log_retention_size_mb=2"]

control_group = find_own_control_group() / f"tallydb-test-{uuid.uuid4()}"
control_group.mkdir()
try:
    with open_group(15600, 4, SETTINGS) as group:
        connection = group.connect()
        execute_sql(connection, "CREATE TABLE events (content text)")
        index = (group.get_primary_index() + 1) % 4
        pid = group.get_pid(index)
        os.kill(pid, signal.SIGSTOP)
        for _ in range(40):
            execute_sql(connection, "INSERT INTO events SELECT repeat(md5(n::text), 30) FROM generate_series(1, 3000) n")
            time.sleep(0.2)
        (control_group / "cgroup.procs").write_text(str(pid))
        if not IS_CONTROL:
            (control_group / "pids.max").write_text(str(len(os.listdir(f"/proc/{pid}/task"))))
        os.kill(pid, signal.SIGCONT)
        has_aborted = wait_until(lambda: any("std::system_error" in line for line in read_server_log(group, index)), 12)
        print("\n".join(read_server_log(group, index)[-6:]))
        check_equal("the node has aborted", bool(has_aborted), False)
finally:
    control_group.rmdir()
exit_with_result()
