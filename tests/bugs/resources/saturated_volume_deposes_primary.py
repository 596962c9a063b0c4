# flags: long
"""Random reads that saturate equal, healthy volumes depose the primary.

Reads and writes share one queue with the log, as on a cloud volume.
Promise: C25, C84. Cause: each log sync waits behind all reads in flight, which nothing bounds, and only the primary has them.
With --control, the volumes have no limits.
"""
import sys
import time

from limits_support import IS_CONTROL, LimitedGroup

LOAD_SECONDS = 30


def limit_volumes(mib_per_second, iops):
    for node in [] if IS_CONTROL else group.nodes:
        node.limit_volume(mib_per_second, iops)


with LimitedGroup(memory_mb=700, volume_mb=2500, memory_budget_mb=350, max_message_size_mb=14) as group:
    group.run_benchmark(workload="ledger_uuid", accounts=100, duration=0)
    group.execute_sql("""
        ALTER TABLE ledger_accounts ADD COLUMN details text;
        CREATE TABLE contents AS SELECT id, (SELECT string_agg(md5(id || '-' || part), '') FROM generate_series(1, 31) part) AS content
        FROM generate_series(1, 10000) id""")
    for first_copy in range(0, 50, 10):
        group.execute_sql(f"""
            INSERT INTO ledger_accounts SELECT 100 + copy * 10000 + id, 'USD', 10000000, 0, now(), content
            FROM generate_series({first_copy}, {first_copy + 9}) copy, contents""")
    time.sleep(5)
    first_epoch = group.get_epoch()
    for node in group.nodes:
        node.drop_page_cache()
    limit_volumes(mib_per_second=125, iops=1000)
    group.run_benchmark(workload="ledger_uuid", connections=1000, duration=LOAD_SECONDS, no_check=True, progress_interval=5)
    last_epoch = group.get_epoch()
    group.print_warnings()
if last_epoch != first_epoch:
    print(f"FAIL: reads changed the primary {last_epoch - first_epoch} times")
    sys.exit(1)
