# flags: long
"""A primary whose queries use its CPU keeps the role although its disk stalls for most of each second.

Promise: C23, and B4 for the commit rate. The same disk causes a handover in about 2 s without the queries, and before b45da7f5.
Cause: while is_cpu_saturated, HandoverPolicy::UpdateEvidence limits the evidence to the time since the last fast log write. So
one fast write in each 1.2 s discards all evidence, even of log writes that take far longer than any wait for the CPU.
--control omits the queries.
"""
import contextlib
import sys
import threading
import time

import psycopg
from limits_support import IS_CONTROL, LimitedGroup, print_event

QUERY = "SELECT sum(length(md5(id::text))) FROM generate_series(1, 3000) id"
TIMEOUT_SECONDS = 15
is_stopped, commit_seconds = threading.Event(), []


def repeat_statement(statement, durations_seconds, pause_seconds):
    with contextlib.suppress(psycopg.Error), primary.connect() as connection:
        while not is_stopped.wait(pause_seconds):
            start_time = time.monotonic()
            connection.execute(statement)
            durations_seconds.append(time.monotonic() - start_time)


def stall_disk():
    while not is_stopped.is_set():
        primary.limit_volume(mib_per_second=0, iops=5)
        time.sleep(0.55)
        primary.limit_volume(mib_per_second=0, iops=0)
        time.sleep(0.3)  # The request that is running takes up to 0.2 s of this.


with LimitedGroup(node_count=3, cores_per_node=1, volume_mb=600, memory_budget_mb=256, minimum_free_space_mb=64, log_segment_size_mb=8) as group:
    group.execute_sql("CREATE TABLE events (id int)")
    primary, initial_epoch = group.wait_for_primary(), group.get_epoch()
    threads = [threading.Thread(target=repeat_statement, args=(QUERY, [], 0)) for _ in range(0 if IS_CONTROL else 8)]
    threads.append(threading.Thread(target=repeat_statement, args=("INSERT INTO events VALUES (1)", commit_seconds, 0.005)))
    for thread in threads:
        thread.start()
    time.sleep(3)
    assert group.get_epoch() == initial_epoch, "the load caused a handover"
    print_event(f"without the fault: {len(commit_seconds) / 3:.0f} commits/s, the slowest in {max(commit_seconds):.2f} s")
    commit_seconds.clear()
    threads.append(threading.Thread(target=stall_disk))
    threads[-1].start()
    fault_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - fault_time) < TIMEOUT_SECONDS and group.get_epoch() == initial_epoch:
        time.sleep(0.1)
    is_stopped.set()
    for thread in threads:
        thread.join()
slow_share = sum(seconds for seconds in commit_seconds if seconds > 0.25) / elapsed_seconds
print_event(f"{elapsed_seconds:.1f} s with the fault: {len(commit_seconds) / elapsed_seconds:.0f} commits/s, slow_share={slow_share:.2f}")
if elapsed_seconds >= TIMEOUT_SECONDS:
    print(f"FAIL: no handover in {TIMEOUT_SECONDS} s, although commits of over 250 ms took {slow_share:.0%} of that time")
    sys.exit(1)
