# flags: open long race
"""A group on limited volumes runs for ten minutes at twice its capacity, beside spilling reports and a prepare of 500 MB.

No node may hand over or exit, the ledger must be exact on every node, and the latency must recover when the load falls.
Promise: C8, C25, C66, C84. OVERLOAD_SECONDS overrides the duration.
Cause: reports, the large transaction and a compaction together saturate only the primary's volume, and its log waits for them.
With --control, the offered rate is half of the capacity.
"""
import json
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from limits_support import IS_CONTROL, LimitedGroup, print_event

OVERLOAD_SECONDS = int(os.environ.get("OVERLOAD_SECONDS", 600))
CONNECTION_COUNT, DOCUMENT_COUNT, RECOVERY_ATTEMPT_COUNT = 1000, 500_000, 6
REPORT = """
    SELECT max(position), max(payload) FROM (
        SELECT payload, row_number() OVER (ORDER BY payload) AS position
        FROM (SELECT repeat(md5(id::text), 60) AS payload FROM generate_series(1, 50000) id) source) sorted"""


def repeat_report(deadline):
    report_count = 0
    while time.monotonic() < deadline:
        assert group.execute_sql(REPORT)[0][0] == 50000
        report_count += 1
    print_event(f"report_count={report_count}")


def prepare_and_commit_documents():
    with group.connect() as connection:
        connection.execute(f"""
            BEGIN; INSERT INTO documents SELECT copy * 10000 + id, content
            FROM generate_series(0, {DOCUMENT_COUNT // 10000 - 1}) copy, contents; PREPARE TRANSACTION 'batch'""")
        print_event("prepared")
        time.sleep(15)
        connection.execute("COMMIT PREPARED 'batch'")
        print_event("committed")


def measure_median_latency_ms():
    exit_code, report = group.run_benchmark(connections=64, rate=capacity // 10, duration=8, no_check=True, progress_interval=10)
    assert exit_code == 0
    print_event(f"at a tenth of the capacity: p50_ms={report['p50_ms']}, p99_ms={report['p99_ms']}")
    return report["p50_ms"]


failures = []
with LimitedGroup(node_count=3, memory_mb=768, volume_mb=5000, memory_budget_mb=384, max_message_size_mb=14,
                  minimum_free_space_mb=64, log_retention_size_mb=128) as group:
    group.run_benchmark(accounts=200_000, duration=0)
    group.execute_sql("""
        CREATE TABLE documents (id bigint PRIMARY KEY, content text);
        CREATE TABLE contents AS SELECT id, (SELECT string_agg(md5(id || '-' || part), '') FROM generate_series(1, 31) part) AS content
        FROM generate_series(0, 9999) id""")
    for node in group.nodes:
        node.limit_volume(mib_per_second=60, iops=1500)
    first_epoch = group.get_epoch()
    capacity = int(group.run_benchmark(connections=CONNECTION_COUNT, warmup=5, duration=15,
                                       progress_interval=20)[1]["commits_per_second"])
    print_event(f"the capacity is {capacity} transfers/s")
    initial_latency_ms = measure_median_latency_ms()

    group.start_monitor(interval_seconds=30)
    benchmark = group.start_benchmark(connections=CONNECTION_COUNT, rate=capacity // 2 if IS_CONTROL else 2 * capacity, warmup=0,
                                      duration=100_000, progress_interval=30)
    with ThreadPoolExecutor() as executor:
        end_time = time.monotonic() + OVERLOAD_SECONDS
        tasks = [executor.submit(repeat_report, end_time) for _ in range(2)] + [executor.submit(prepare_and_commit_documents)]
        for task in tasks:
            try:
                task.result()
            except psycopg.Error as error:
                failures.append(f"a statement failed: {str(error).splitlines()[0]}")
    benchmark.send_signal(signal.SIGINT)
    report = json.loads(benchmark.communicate()[0] or "{}")
    print_event({name: value for name, value in report.items() if name != "intervals"})
    if benchmark.returncode != 0 or report.get("verified_node_count") != len(group.nodes):
        failures.append("the ledger check did not pass on every node")
    if not any(measure_median_latency_ms() <= 3 * initial_latency_ms for _ in range(RECOVERY_ATTEMPT_COUNT)):
        failures.append(f"the median latency stayed above three times the initial {initial_latency_ms} ms")
    if (handover_count := group.get_epoch() - first_epoch) != 0:
        failures.append(f"the primary changed {handover_count} times")
    failures += [f"{node} exited with {node.process.returncode}" for node in group.nodes if node.process.poll() is not None]
    for node in [] if failures else group.nodes:
        with node.connect() as connection:
            if (row_count := connection.execute("SELECT count(*) FROM documents").fetchone()[0]) != DOCUMENT_COUNT:
                failures.append(f"{node} has {row_count} of {DOCUMENT_COUNT} documents")
    group.print_warnings()
if failures:
    print("FAIL:", "; ".join(failures))
    sys.exit(1)
