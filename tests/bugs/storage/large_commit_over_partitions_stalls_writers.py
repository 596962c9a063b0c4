# flags: long
"""The commit of a large transaction must stall small commits for at most 0.2 to 0.4 s (C8), and must not depose a healthy primary.

Trigger: one INSERT of 470 MB into a table with 256 hash partitions, beside one connection that commits single rows. There is no fault.
--control inserts the same rows into a table with one partition.

Cause: TableSequenceWriter starts a table file for each keyspace with at least 1 MiB (kLargeKeyspaceSizeBytes), without a limit on their number.
Each file overlaps the memtable flush that precedes the ingestion, so all enter level 0. RocksDB stops writes at 64 files, and the write and
flush at the end of RocksDbEngine::Ingest block the applier until one compaction has rewritten the whole transaction. After disk_timeout_ms
the primary steps down, all sessions end, and the client gets no outcome. LargeCommitQueue tests only the files that level 0 had before.
"""
import sys
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

PARTITION_COUNT = 1 if "--control" in sys.argv else 256
ROW_COUNT = 700000
STALL_LIMIT_SECONDS = 1


def run_small_commits(group, stop_event, latencies, errors):
    connection = group.connect()
    while not stop_event.wait(0.005):
        start_time = time.monotonic()
        if (result := try_sql(connection, "UPDATE accounts SET balance = balance + 1 WHERE id = 1")) != 1:
            errors.append(result)
            connection = group.connect()
        latencies.append(time.monotonic() - start_time)


with open_group(21000, 4, ["memory_budget_mb=1024", "sql_thread_count=2", "audit_log=off", "log_retention_seconds=3"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE transfers (id bigint PRIMARY KEY, memo bytea) PARTITION BY HASH (id)")
    for index in range(PARTITION_COUNT):
        execute_sql(connection, f"CREATE TABLE transfers_{index} PARTITION OF transfers FOR VALUES WITH (MODULUS {PARTITION_COUNT}, REMAINDER {index})")
    execute_sql(connection, "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); INSERT INTO accounts VALUES (1, 0)")
    primary_index = group.get_primary_index()
    stop_event, latencies, errors = threading.Event(), [], []
    thread = threading.Thread(target=run_small_commits, args=(group, stop_event, latencies, errors), daemon=True)
    thread.start()
    memo = " || ".join(f"sha512((g || '{index}')::bytea)" for index in range(10))
    result = try_sql(connection, f"INSERT INTO transfers SELECT g, {memo} FROM generate_series(1, {ROW_COUNT}) g")
    time.sleep(3)
    stop_event.set()
    thread.join()
    print("slowest small commits in seconds:", [round(latency, 2) for latency in sorted(latencies)[-3:]])
    print(*(group.directory / f"node{primary_index}.log").read_text().splitlines()[-5:], sep="\n")
    check_equal("result of the INSERT", result, ROW_COUNT)
    check_equal("errors of small commits", errors, [])
    check_equal(f"each small commit takes under {STALL_LIMIT_SECONDS} s", max(latencies) < STALL_LIMIT_SECONDS, True)
    check_equal("index of the primary", group.get_primary_index(), primary_index)
exit_with_result()
