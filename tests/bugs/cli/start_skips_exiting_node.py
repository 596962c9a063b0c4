# flags: long race
"""`kill -KILL PID; tallydb cluster start` leaves the killed node down, and exits with 0 (S76; `fleet start` shares the code, O34).

Cause: StartLocalNodes (src/cli/local_nodes.cc) tests the lock of tallydb.pid once. A killed process holds that lock until the kernel has
freed its memory. WaitForGroup then waits only for the nodes that it has started. --control waits for the exit before the start.
"""
import os
import signal
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command
from followup_support import IS_CONTROL

with open_group(15600, 4, ["memory_budget_mb=512"]) as group:
    execute_sql(group.connect(), "CREATE TABLE accounts (id bigint PRIMARY KEY, owner text)")
    outcomes = []
    for round_number in range(5):
        execute_sql(group.connect(), "INSERT INTO accounts SELECT i * 5 + %s, repeat('x', 200) FROM generate_series(1, 200000) i", [round_number])
        index = group.get_primary_index()
        if IS_CONTROL:
            group.stop_node(index)
        else:
            os.kill(group.get_pid(index), signal.SIGKILL)
        result = run_command("cluster", "start", "--dir", group.directory, "--timeout", 20, check=False)
        time.sleep(1)
        outcomes.append(result.returncode == 0 and group.get_pid(index) is None)
        print(f"exit code {result.returncode}: {(result.stdout + result.stderr).splitlines()[0]} pid={group.get_pid(index)}")
        group.start_group()
    check_equal("successful starts that left the killed node down, of 5", sum(outcomes), 0)
exit_with_result()
