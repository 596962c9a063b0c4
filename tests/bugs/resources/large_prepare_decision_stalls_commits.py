# flags: open long
"""COMMIT PREPARED of a 500 MB transaction that was open for over 10 s stops all other commits for its size / disk bandwidth.

That is 4 s on volumes of 125 MiB/s (16 s at max_transaction_size_mb); the manual says 0.2 to 0.4 s.
Promise: C8, B5, B10.
Cause: only the primary verifies the staged files before the commit is sequenced (LargeCommitQueue::VerifyStagedFiles). Each
replica's last verification is older than kMaximumVerificationAge, so LargeWriteStager::EnsureStaged reads all files from the
disk while its applier waits. The majority's apply lag then exceeds max_apply_lag_ms, and the primary throttles every writer.
With --control, the decision follows the prepare at once.
"""
import json
import signal
import sys
import time

from limits_support import IS_CONTROL, LimitedGroup, print_event

MAXIMUM_GAP_MS = 1500

with LimitedGroup(cores_per_node=2, volume_mb=4000, memory_budget_mb=1024) as group:
    group.run_benchmark(accounts=20000, duration=0)
    group.execute_sql("""
        CREATE TABLE documents (id bigint PRIMARY KEY, content text);
        CREATE TABLE contents AS SELECT id, (SELECT string_agg(md5(id || '-' || part), '') FROM generate_series(1, 31) part) AS content
        FROM generate_series(0, 9999) id""")
    with group.connect() as connection:
        connection.execute("""
            BEGIN; INSERT INTO documents SELECT copy * 10000 + id, content FROM generate_series(0, 49) copy, contents;
            PREPARE TRANSACTION 'batch'""")
        print_event("prepared")
        time.sleep(0 if IS_CONTROL else 15)
        for node in group.nodes:
            node.limit_volume(mib_per_second=125, iops=3000)
        benchmark = group.start_benchmark(connections=64, rate=300, warmup=0, duration=1000, progress_interval=2)
        time.sleep(1)
        connection.execute("COMMIT PREPARED 'batch'")
        print_event("committed")
    time.sleep(7)
    benchmark.send_signal(signal.SIGINT)
    report = json.loads(benchmark.communicate()[0])
    group.print_warnings()
gap_ms = max(interval["longest_commit_gap_ms"] for interval in report["intervals"])
print_event(f"the longest time without a commit was {gap_ms:.0f} ms")
if gap_ms > MAXIMUM_GAP_MS:
    print(f"FAIL: the decision stopped all other commits for {gap_ms:.0f} ms")
    sys.exit(1)
