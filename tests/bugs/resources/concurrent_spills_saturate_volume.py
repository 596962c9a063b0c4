# flags: long
"""On volumes of 125 MiB/s, twelve sessions repeat a read-only report that spills. Every commit then takes about 100 ms,
and the primaries hand over in turn, which ends all sessions.

Promise: C25, C18.
Cause: SpillFile::WriteBack keeps one step of 256 KiB in the disk's queue for each file, so the queue grows with the number of spills, and
each write of a log sync waits for all of it.
With --control, one session runs the report.
"""
import statistics
import sys
import threading
import time

import psycopg
from limits_support import IS_CONTROL, LimitedGroup, print_event

DURATION_SECONDS = 25
REPORT = """
    SELECT max(position), max(payload) FROM (
        SELECT payload, row_number() OVER (ORDER BY payload) AS position
        FROM (SELECT repeat(md5(id::text), 60) AS payload FROM generate_series(1, 20000) id) source) sorted"""


def repeat_statement(statement, durations_seconds):
    connection = None
    while (start_time := time.monotonic()) < deadline:
        try:
            connection = connection or group.connect()
            connection.execute(statement)
            durations_seconds.append(time.monotonic() - start_time)
        except psycopg.OperationalError:
            connection = None
        time.sleep(0.01)


with LimitedGroup(node_count=3, cores_per_node=2, volume_mb=6000, memory_budget_mb=512) as group:
    group.execute_sql("CREATE TABLE counters (id int PRIMARY KEY, value int); INSERT INTO counters VALUES (1, 0)")
    for node in group.nodes:
        node.limit_volume(mib_per_second=125, iops=3000)
    first_epoch, deadline = group.get_epoch(), time.monotonic() + DURATION_SECONDS
    commit_seconds, report_seconds = [], []
    threads = [threading.Thread(target=repeat_statement, args=(REPORT, report_seconds)) for _ in range(1 if IS_CONTROL else 12)]
    threads.append(threading.Thread(target=repeat_statement, args=("UPDATE counters SET value = value + 1", commit_seconds)))
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    handover_count = group.get_epoch() - first_epoch
    print_event(f"{len(report_seconds)} reports; the median commit took {statistics.median(commit_seconds) * 1000:.0f} ms")
    group.print_warnings()
if handover_count:
    print(f"FAIL: read-only reports changed the primary {handover_count} times")
    sys.exit(1)
