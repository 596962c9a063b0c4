# flags: open long
"""3,000 connections on volumes with 500 read IOPS depose each primary in turn, for as long as the load lasts.

The accounts take 500 MB, each node has 700 MiB, and its page cache starts empty. All four volumes are alike and healthy, and complete 500 reads
a second. Each handover closes every session and moves the load to a node with cold caches.
Promise: C25 (a slow disk that the nodes share causes no handover; a delay that follows the role ends the handovers), C84.
Cause: nothing bounds the reads in flight (inferred: each missed RWF_NOWAIT read already starts one). A read then waits
connections / IOPS = 6 s, which ServiceMonitor::UpdateHealth takes for a hang although other reads complete. HandoverPolicy has no
hold-down for an unfit primary, and each former primary is fit again after 25 s.
With --control, the load has 300 connections.
"""
import sys
import time

from limits_support import IS_CONTROL, LimitedGroup, print_event

with LimitedGroup(cores_per_node=2, memory_mb=700, volume_mb=2500, memory_budget_mb=350, max_message_size_mb=14) as group:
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
        node.limit_reads(iops=500)
    print_event("loaded 500 MB of accounts")
    group.start_benchmark(workload="ledger_uuid", connections=300 if IS_CONTROL else 3000, duration=1000, no_check=True,
                          progress_interval=10)
    time.sleep(70)
    handover_count = group.get_epoch() - first_epoch
    print("\n".join(group.list_log_lines("cannot serve|handing over")))
if handover_count > 2:
    print(f"FAIL: the load changed the primary {handover_count} times in 70 s")
    sys.exit(1)
