# flags: open long
"""Calls of post_transfer that wait for one locked account get the primary killed for memory, and then each successor.

The nodes are sized as the manual says: 11,900 connections, memory_budget_mb=360 (30 KB for each connection), a control group
of twice the budget, and max_message_size_mb at a 24th of it. A prepared transaction holds the merchant's row for 25 s.
The clients call post_transfer through one wrapper function. Without that, the primary reaches 644 MB and just survives.
Promise: C66 (private memory stays within 1.25 budgets plus 64 MB if the budget holds about 30 KB for each connection), B5.
Cause: a suspended statement keeps about 30 KB of fiber stack and PL/pgSQL state on top of its connection. MemoryAccount
(base/memory_account.cc) counts no stack below 32 KiB and exempts transactions below 64 KiB, and nothing limits the number of
running statements, so the governor neither delays nor refuses one (memory_refusals_total stays 0).
With --control, the prepared transaction locks another row.
"""
import sys
import time

from limits_support import IS_CONTROL, LimitedGroup, print_event

BUDGET_MB = 360
BOUND_MB = BUDGET_MB * 1.25 + 64

with LimitedGroup(cores_per_node=2, memory_mb=2 * BUDGET_MB, volume_mb=2000, memory_budget_mb=BUDGET_MB,
                  max_message_size_mb=BUDGET_MB // 24) as group:
    group.run_benchmark(workload="ledger_uuid", accounts=200000, merchants=1, duration=0)
    group.execute_sql("""
        CREATE TABLE other_rows AS SELECT 1 AS id;
        ALTER FUNCTION post_transfer RENAME TO post_entries;
        CREATE FUNCTION post_transfer(request_key uuid, debit_id bigint, credit_id bigint, amount numeric)
        RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE
            transfer_count bigint;
        BEGIN
            SELECT post_entries(request_key, debit_id, credit_id, amount) INTO transfer_count;
            RETURN transfer_count;
        END $$""")
    group.start_benchmark(workload="ledger_uuid", merchants=1, connections=11900, rate=5000, duration=1000, progress_interval=5)
    time.sleep(10)
    table_name = "other_rows" if IS_CONTROL else "ledger_accounts"
    group.execute_sql(f"BEGIN; SELECT FROM {table_name} WHERE id = 1 FOR UPDATE; PREPARE TRANSACTION 'settlement'")
    peak_mb, deadline = 0, time.monotonic() + 25
    while time.monotonic() < deadline:
        peak_mb = max(peak_mb, *(node.get_memory_mb() for node in group.nodes))
        time.sleep(0.05)
    killed_nodes = [node for node in group.nodes if node.process.poll() is not None]
    print_event(f"peak private memory {peak_mb} MB, bound {BOUND_MB:.0f} MB, killed nodes {killed_nodes}")
if killed_nodes or peak_mb > BOUND_MB:
    print(f"FAIL: private memory reached {peak_mb} MB (bound {BOUND_MB:.0f} MB), and the kernel killed {killed_nodes}")
    sys.exit(1)
