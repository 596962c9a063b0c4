# flags: long open
"""A primary that uses up its CPU quota keeps the role although its disk stalls most log writes for 120 to 180 ms.

Promise: C23 (known issue). Cause: HandoverPolicy counts an intermittent stall only above four times cpu_wait, which is 50 ms or
more under a quota, and one fast write discards the other evidence. --control omits the queries that use up the quota.
"""
import contextlib
import sys
import threading
import time

import psycopg
from limits_support import IS_CONTROL, LimitedGroup, create_cgroup

QUERY = "SELECT sum(length(md5(id::text))) FROM generate_series(1, 3000) id"
TIMEOUT_SECONDS = 25
is_stopped, commit_seconds = threading.Event(), []


def repeat_statement(statement, durations_seconds, pause_seconds):
    with contextlib.suppress(psycopg.Error), primary.connect() as connection:
        while not is_stopped.wait(pause_seconds):
            start_time = time.monotonic()
            connection.execute(statement)
            durations_seconds.append(time.monotonic() - start_time)


def stall_disk():
    while not is_stopped.is_set():
        primary.limit_volume(mib_per_second=0, iops=17)
        time.sleep(0.7)
        primary.limit_volume(mib_per_second=0, iops=0)
        time.sleep(0.25)


with LimitedGroup(node_count=3, cores_per_node=1, volume_mb=600, memory_budget_mb=256, minimum_free_space_mb=64, log_segment_size_mb=8) as group:
    group.execute_sql("CREATE TABLE events (id int)")
    primary, initial_epoch = group.wait_for_primary(), group.get_epoch()
    for node in group.nodes:
        path, is_version_1 = create_cgroup("cpu", node.cgroup_name)
        node.cgroups.add(path)
        (path / ("cpu.cfs_quota_us" if is_version_1 else "cpu.max")).write_text("20000")
        (path / "cgroup.procs").write_text(str(node.process.pid))
    threads = [threading.Thread(target=repeat_statement, args=(QUERY, [], 0)) for _ in range(0 if IS_CONTROL else 2)]
    threads.append(threading.Thread(target=repeat_statement, args=("INSERT INTO events VALUES (1)", commit_seconds, 0.005)))
    for thread in threads:
        thread.start()
    time.sleep(3)
    has_early_handover, initial_rate = group.get_epoch() != initial_epoch, len(commit_seconds) / 3
    commit_seconds.clear()
    threads.append(threading.Thread(target=stall_disk))
    threads[-1].start()
    fault_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - fault_time) < TIMEOUT_SECONDS and group.get_epoch() == initial_epoch:
        time.sleep(0.3)
    is_stopped.set()
    for thread in threads:
        thread.join()
    print(*group.list_log_lines("handing over"), sep="\n")
assert not has_early_handover, "the load caused a handover"
slow_share = sum(seconds for seconds in commit_seconds if seconds > 0.12) / elapsed_seconds
print(f"elapsed_seconds={elapsed_seconds:.1f}, commits/s: {initial_rate:.0f}, then {len(commit_seconds) / elapsed_seconds:.0f}")
if elapsed_seconds >= TIMEOUT_SECONDS:
    print(f"FAIL: no handover in {TIMEOUT_SECONDS} s, although commits of over 120 ms took {slow_share:.0%} of that time")
    sys.exit(1)
