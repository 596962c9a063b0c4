# flags: open long
"""On volumes of 125 MiB/s, one read-only report that spills a sort deposes the primary, and its repetition the next one.

The report never finishes on those two, all sessions are closed twice, and 300 payments/s stop for seconds. The third
primary keeps its role, and its payments then take up to 6 s. The same report on two replicas delays payments by up to 3 s.
Promise: C25 (a slow disk that the nodes share causes no handover), C18; the lead "a sync and a round trip take 751 ms here".
Cause: RecordStore::CloseBlock (sql/executor/records/record_store.cc) and RowQueue never call SpillFile::WriteBack, unlike
spill_run.cc and the engine. The spill stays dirty until the kernel writes hundreds of megabytes at once, and each log sync
queues behind them. The memory limit only makes the kernel start that writeback early.
With --control, the rows are narrow, and the same report does not spill.
"""
import sys
import time

import psycopg
from limits_support import IS_CONTROL, LimitedGroup, print_event

REPORT = f"""
    SELECT max(position), max(payload) FROM (
        SELECT payload, row_number() OVER (ORDER BY payload) AS position
        FROM (SELECT repeat(md5(id::text), {1 if IS_CONTROL else 60}) AS payload FROM generate_series(1, 200000) id) source) sorted"""

with LimitedGroup(cores_per_node=2, memory_mb=1024, volume_mb=6000, memory_budget_mb=512) as group:
    group.run_benchmark(accounts=20000, duration=0)
    for node in group.nodes:
        node.limit_volume(mib_per_second=125, iops=3000)
    benchmark = group.start_benchmark(connections=64, rate=300, duration=1000, progress_interval=5)
    time.sleep(5)
    first_epoch = group.get_epoch()
    for attempt in range(3):
        try:
            print_event("the report returned", group.execute_sql(REPORT)[0][0])
        except psycopg.OperationalError as error:
            print_event("the report failed:", str(error).splitlines()[0])
        time.sleep(2)
    handover_count = group.get_epoch() - first_epoch
    group.print_warnings()
if handover_count:
    print(f"FAIL: a read-only report changed the primary {handover_count} times")
    sys.exit(1)
