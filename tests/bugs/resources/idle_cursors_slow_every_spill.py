# flags: long
"""Idle sessions that hold small spill files make every large spill three to four times slower.

Promise: B4; the changelog has no such cost. The volume has 125 MiB/s and 3,000 IOPS.
Cause: the unwritten ends of idle files count in partial_step_bytes, but only a file that appends writes its end. Once the idle
ones exceed kMaximumPartialStepBytes, each AppendBlock of every other file writes its block and waits for the disk.
With --control, the sessions close their cursors.
"""
import sys
import time

from limits_support import IS_CONTROL, LimitedGroup

SESSION_COUNT, MAXIMUM_RATIO = 180, 2
REPORT = """SELECT max(previous) FROM (
    SELECT lag(payload, 100) OVER () AS previous, count(*) OVER () AS row_count
    FROM (SELECT repeat(md5(id::text), 10) AS payload FROM generate_series(1, 200000) id) source) report WHERE row_count > 0"""


def measure_report_seconds():
    start_time = time.monotonic()
    group.execute_sql(f"SET work_mem = '4MB'; {REPORT}")
    return time.monotonic() - start_time


with LimitedGroup(node_count=1, cores_per_node=4, volume_mb=1500, memory_budget_mb=1024) as group:
    group.nodes[0].limit_volume(mib_per_second=125, iops=3000)
    initial_seconds = min(measure_report_seconds() for _ in range(2))
    connections = [group.connect() for _ in range(SESSION_COUNT)]
    for index, connection in enumerate(connections):
        connection.execute(f"""SET work_mem = '64kB'; DECLARE page CURSOR WITH HOLD FOR
                               SELECT repeat(md5(id::text), 10) FROM generate_series(1, {450 + index}) id""")
        if IS_CONTROL:
            connection.execute("CLOSE page")
    final_seconds = min(measure_report_seconds() for _ in range(2))
print(f"initial_seconds={initial_seconds:.1f}, final_seconds={final_seconds:.1f}")
if final_seconds > MAXIMUM_RATIO * initial_seconds:
    print(f"FAIL: beside {SESSION_COUNT} idle cursors, the report took {final_seconds:.1f} s instead of {initial_seconds:.1f} s")
    sys.exit(1)
