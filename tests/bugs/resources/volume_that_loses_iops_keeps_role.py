# flags: long
"""A primary whose volume alone falls to 300 IOPS under a load of cold reads keeps its role.

Promise: C23. Cause: DiskReadLimiter shortens the volume's queue until the log is fast enough, although the same volume has
completed many times as many reads before. With --control, the volume falls to 100 IOPS, which the limiter never hides.
"""
import sys
import time

from limits_support import IS_CONTROL, LimitedGroup, print_event

TIMEOUT_SECONDS = 10

with LimitedGroup(node_count=3, memory_mb=700, volume_mb=2500, memory_budget_mb=350, max_message_size_mb=14) as group:
    group.run_benchmark(workload="ledger_uuid", accounts=100, duration=0)
    group.execute_sql("""
        ALTER TABLE ledger_accounts ADD COLUMN details text;
        CREATE TABLE contents AS SELECT id, (SELECT string_agg(md5(id || '-' || part), '') FROM generate_series(1, 31) part) AS content
        FROM generate_series(1, 10000) id""")
    for first_copy in range(0, 50, 10):
        group.execute_sql(f"""
            INSERT INTO ledger_accounts SELECT 100 + copy * 10000 + id, 'USD', 10000000, 0, now(), content
            FROM generate_series({first_copy}, {first_copy + 9}) copy, contents""")
    primary, initial_epoch = group.wait_for_primary(), group.get_epoch()
    group.start_benchmark(workload="ledger_uuid", connections=300, duration=1000, no_check=True, progress_interval=5)
    for _ in range(8):
        primary.drop_page_cache()
        time.sleep(1)
    primary.drop_page_cache()
    assert group.get_epoch() == initial_epoch, "the load caused a handover"
    primary.limit_volume(mib_per_second=125, iops=100 if IS_CONTROL else 300)
    fault_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - fault_time) < TIMEOUT_SECONDS and not group.list_log_lines("handing over"):
        time.sleep(0.05)
    print_event(f"elapsed_seconds={elapsed_seconds:.2f}")
    group.print_warnings()
if elapsed_seconds >= TIMEOUT_SECONDS:
    print(f"FAIL: no handover in {TIMEOUT_SECONDS} s")
    sys.exit(1)
