"""Commits small rows beside wide ones, while the compactions of all replicas hang."""
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

import consensus_support
from consensus_support import check_equal, exit_with_result, open_group, require_result, wait_until
from support.server_node import execute_sql

WIDE_INSERTION = "INSERT INTO documents SELECT random(), repeat(md5(random()::text), 60000)"  # Below the size of a large write.
LOAD_SECONDS, MAXIMUM_LATENCY_SECONDS, MAXIMUM_ROW_COUNT = 30, 5, 120


def load_wide_rows(connection, loader_count, interval_seconds, end_time):
    with contextlib.suppress(psycopg2.Error):
        for _ in range(MAXIMUM_ROW_COUNT // loader_count):
            if time.monotonic() < end_time:
                execute_sql(connection, WIDE_INSERTION)
                time.sleep(interval_seconds)


def end_hung_reads(nodes):
    print("table file counts:", [len(list((node.directory / "engine").glob("*.sst"))) for node in nodes])
    for node in nodes:
        node.disk.clear_rules()


def check_small_commits(loader_count, interval_seconds, has_hung_compactions=True, found_group=consensus_support.Group.found_group):
    with open_group(0, ["memory_budget_mb=64", "max_message_size_mb=2", "disk_timeout_ms=60000"], assigns_group_ids=False) as group:
        primary, *replicas = [group.create_node() for _ in range(4)]
        for node in replicas:
            node.mount_faulty_disk()
        found_group(group, group.nodes)
        group.promote_node(primary)
        group.commit_sql("CREATE TABLE documents (id float PRIMARY KEY, body text); CREATE TABLE payments (amount int)")
        for _ in range(6):
            group.commit_sql(WIDE_INSERTION)
        require_result(wait_until(lambda: all(node.query_rows("SELECT count(*) FROM documents") == [(6,)] for node in replicas)), "a replica lags")
        time.sleep(2)  # The flushes end.
        for node in replicas if has_hung_compactions else []:
            # Only a compaction reads these files again.
            for path in require_result(wait_until(lambda: list((node.directory / "engine").glob("*.sst"))), "no table file"):
                node.disk.add_rule("hang", ["read"], f"*{path.name}")

        end_time, writer, latencies_seconds = time.monotonic() + LOAD_SECONDS, group.connect(), []
        timer = threading.Timer(LOAD_SECONDS, end_hung_reads, [replicas])
        timer.start()
        with ThreadPoolExecutor(loader_count) as executor:
            for _ in range(loader_count):
                executor.submit(load_wide_rows, group.connect(), loader_count, interval_seconds, end_time)
            while (start_time := time.monotonic()) < end_time:
                execute_sql(writer, "INSERT INTO payments VALUES (1)")
                latencies_seconds.append(time.monotonic() - start_time)
                time.sleep(0.1)
        timer.join()
        print("wide rows:", group.commit_sql("SELECT count(*) FROM documents"), "small commits:", len(latencies_seconds))
        check_equal(f"whether the maximum latency of {max(latencies_seconds):.1f} s is below {MAXIMUM_LATENCY_SECONDS} s",
                    max(latencies_seconds) < MAXIMUM_LATENCY_SECONDS, True)
    exit_with_result()
