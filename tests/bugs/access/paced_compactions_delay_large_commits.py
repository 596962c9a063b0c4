# flags: long race
"""Two sessions each commit ten batches of 50,000 small rows with random keys. The last batches take many times as long as the first, while the
node is mostly idle.

Cause: LargeCommitQueue waits for the compaction of level 0, which BackgroundRateLimiter paces at its minimum of 32 MB/s.
--control uses batches of 5,000 rows.
"""
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from access_support import IS_CONTROL, MonitoredServer, execute_checked, exit_with_failures

STATEMENT_COUNT = 10 if IS_CONTROL else 1


def measure_batches(session):
    durations_seconds = []
    for _ in range(10):
        start_time = time.monotonic()
        for _ in range(STATEMENT_COUNT):
            execute_checked(session, f"INSERT INTO documents (body) SELECT md5(i::text) || md5((-i)::text) FROM generate_series(1, {50_000 // STATEMENT_COUNT}) i")
        durations_seconds.append(time.monotonic() - start_time)
    return durations_seconds


with MonitoredServer(memory_budget_mb=1024, max_message_size_mb=10, sql_thread_count=2) as node, ThreadPoolExecutor(2) as executor:
    execute_checked(node.connect(), "CREATE TABLE documents (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), body text)")
    first, second = executor.map(measure_batches, [node.connect(), node.connect()])
    early_seconds, late_seconds = statistics.mean(first[:2] + second[:2]), statistics.mean(first[-3:] + second[-3:])
    exit_with_failures([f"50,000 rows take {late_seconds:.1f} s at the end, and {early_seconds:.1f} s at the start"] if late_seconds > 4 * early_seconds else [])
