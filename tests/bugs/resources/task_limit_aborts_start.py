# flags: long 0.4.0
"""A node does not abort at its task limit: it serves, or exits with an error that names the limit.

The control group allows two tasks more than release 0.4.0 uses. That release serves. The new one starts about eleven more threads, and ends with
SIGABRT and "terminate called after throwing an instance of 'std::system_error'".

Cause: executors now start their threads at creation, and some later threads of the start do not use StartThread. --control allows 200 tasks.
"""
import os
import signal
import sys
import time

import limits_support
from limits_support import IS_CONTROL, LimitedGroup, create_cgroup, print_event

NEW_EXECUTABLE, limits_support.EXECUTABLE = limits_support.EXECUTABLE, os.environ["TALLYDB_0_4_0"]

with LimitedGroup(node_count=1, memory_budget_mb=128) as group:
    node = group.nodes[0]
    task_limit = 200 if IS_CONTROL else len(os.listdir(f"/proc/{node.process.pid}/task")) + 2
    cgroup_path, _ = create_cgroup("pids", node.cgroup_name)
    node.cgroups.add(cgroup_path)
    (cgroup_path / "pids.max").write_text(str(task_limit))
    for executable in (limits_support.EXECUTABLE, NEW_EXECUTABLE):
        node.stop_server(signal.SIGTERM)
        limits_support.EXECUTABLE = executable
        node.start_server()
        time.sleep(4)
        print_event(f"executable={executable} task_limit={task_limit} exit_code={node.process.poll()} serves={bool(group.can_connect(node))}")
    if node.process.poll() == -signal.SIGABRT:
        print("FAIL the node has aborted:", *node.read_log_lines()[-2:])
        sys.exit(1)
