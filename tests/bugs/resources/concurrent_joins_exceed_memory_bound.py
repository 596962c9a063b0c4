# flags: open long
"""3,000 connections that each run one small hash join get the node killed for memory, although the governor refuses most.

Each join has 5,000 rows on each side. The node has 85 KB of budget for each connection, and a control group of twice the budget.
Promise: C66 (private memory stays within 1.25 budgets plus 64 MB if the budget holds about 30 KB for each connection).
Cause: every statement starts, and allocates until its next MemoryAccount::NeedsAdmission check, whatever the node's usage.
MemoryAccount::WaitForMemory (base/memory_account.cc) then refuses only one waiter for each adjustment of the governor, and the
others keep about 200 KB each meanwhile.
With --control, 300 connections run the joins.
"""
import collections
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from limits_support import IS_CONTROL, LimitedGroup, print_event

BUDGET_MB = 256
BOUND_MB = BUDGET_MB * 1.25 + 64
JOIN = b"SELECT count(*) FROM history x JOIN history y ON x.memo = y.memo WHERE x.id < 5000 AND y.id < 5000"
memory_samples = []


def sample_memory():
    while node.process.poll() is None:
        memory_samples.append(node.get_memory_mb())
        time.sleep(0.02)


with LimitedGroup(node_count=1, cores_per_node=4, memory_mb=2 * BUDGET_MB, memory_budget_mb=BUDGET_MB,
                  max_message_size_mb=BUDGET_MB // 24, sql_thread_count=4) as group:
    node = group.nodes[0]
    group.execute_sql("""
        CREATE TABLE history (id bigint PRIMARY KEY, memo text);
        INSERT INTO history SELECT id, md5(id::text) || md5((id + 1)::text) FROM generate_series(1, 200000) id""")
    with ThreadPoolExecutor(4) as executor:
        connections = list(executor.map(lambda _: group.connect(), range(300 if IS_CONTROL else 3000)))
    threading.Thread(target=sample_memory, daemon=True).start()
    results = collections.Counter()
    for repetition in range(3):
        try:
            for connection in connections:
                connection.pgconn.send_query(JOIN)
            for connection in connections:
                while result := connection.pgconn.get_result():
                    results[result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or result.status] += 1
        except psycopg.OperationalError:
            break
    time.sleep(1)
    exit_code = node.process.poll()
print_event(f"peak private memory {max(memory_samples)} MB, results {dict(results)}")
if exit_code is not None or max(memory_samples) > BOUND_MB:
    print(f"FAIL: private memory reached {max(memory_samples)} MB (bound {BOUND_MB:.0f} MB); the server's exit code is {exit_code}")
    sys.exit(1)
