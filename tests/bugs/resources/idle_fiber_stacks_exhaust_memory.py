# flags: long
"""The stacks of finished fibers keep a node above its memory limit for minutes after every client has left (C66).

The parser and the planner touch stack pages that IsStackNearlyFull does not measure, or that stay below kMaximumRetainedDeepStackBytes,
so Fiber::Resume (src/base/fiber.cc) keeps them. FiberPool is not registered with the MemoryGovernor, and frees 32 stacks in 5 s.
4,000 sessions each run one long expression and then wait for one lock. --control runs a short expression instead.
"""
import re
import threading
import time
from pathlib import Path

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from runtime_support import IS_CONTROL

BUDGET_MB, SESSION_COUNT = 128, 4000
EXPRESSION = " + ".join(["amount"] * (2 if IS_CONTROL else 90))

with open_group(15600, 1, [f"memory_budget_mb={BUDGET_MB}", "max_message_size_mb=4", "sql_thread_count=1", "audit_log=off"]) as group:
    holder = group.connect()
    execute_sql(holder, "CREATE TABLE events (amount int); SELECT pg_advisory_lock(1)")

    def run_session(connection, number):
        try_sql(connection, f"SELECT {EXPRESSION} AS total_{number} FROM events; SELECT pg_advisory_xact_lock_shared(1)")
        try_sql(connection, "SELECT pg_advisory_xact_lock_shared(1)")  # A session that got 53200 waits here instead.
        connection.close()

    threads = [threading.Thread(target=run_session, args=(group.connect(), number)) for number in range(SESSION_COUNT)]
    for thread in threads:
        thread.start()
        time.sleep(0.002)
    time.sleep(2)
    peak_mb = group.get_memory_mb(0)
    execute_sql(holder, "SELECT pg_advisory_unlock(1)")
    for thread in threads:
        thread.join()
    check_equal(f"peak_mb={peak_mb} is within the bound", peak_mb <= 1.25 * BUDGET_MB + 64, True)
    time.sleep(30)
    stack_sizes_kb = re.findall(r"^Size: +1984 kB\n(?:.*\n){2}Rss: +(\d+)", Path(f"/proc/{group.get_pid(0)}/smaps").read_text(), re.M)
    print(f"{len(stack_sizes_kb)} idle stacks hold {sum(map(int, stack_sizes_kb)) >> 10} MiB")
    check_equal(f"CREATE TABLE 30 s after the sessions have closed (memory_mb={group.get_memory_mb(0)})",
                try_sql(holder, "CREATE TABLE later (id int)"), -1)
exit_with_result()
