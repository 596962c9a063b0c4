# flags: open long race
"""Writes far above the bandwidth of equal, healthy volumes depose the primary.

Promise: C25. Probable cause: only the primary has the engine's write-ahead file. When its dirty pages reach the limit of the
control group, the kernel writes them back in large bursts, and the log waits behind them. The reads before them only set up the node.
With --control, the volumes have no limits.
"""
import contextlib
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from limits_support import IS_CONTROL, LimitedGroup, print_event

LOAD_SECONDS, WRITER_COUNT = 30, 48


def limit_volumes(mib_per_second, iops):
    for node in [] if IS_CONTROL else group.nodes:
        node.limit_volume(mib_per_second, iops)


def overwrite_document(document_id, end_time):
    content, commit_count = os.urandom(200_000), 0
    while time.monotonic() < end_time:
        with contextlib.suppress(psycopg.OperationalError), group.connect() as connection:
            while time.monotonic() < end_time:
                connection.execute("UPDATE documents SET content = %s WHERE id = %s", [content, document_id])
                commit_count += 1
                time.sleep(1 if IS_CONTROL else 0)
    return commit_count


with LimitedGroup(memory_mb=700, volume_mb=2500, memory_budget_mb=350, max_message_size_mb=14) as group:
    group.run_benchmark(workload="ledger_uuid", accounts=100, duration=0)
    group.execute_sql(f"""
        ALTER TABLE ledger_accounts ADD COLUMN details text;
        CREATE TABLE documents (id int PRIMARY KEY, content bytea);
        INSERT INTO documents SELECT generate_series(1, {WRITER_COUNT});
        CREATE TABLE contents AS SELECT id, (SELECT string_agg(md5(id || '-' || part), '') FROM generate_series(1, 31) part) AS content
        FROM generate_series(1, 10000) id""")
    for first_copy in range(0, 50, 10):
        group.execute_sql(f"""
            INSERT INTO ledger_accounts SELECT 100 + copy * 10000 + id, 'USD', 10000000, 0, now(), content
            FROM generate_series({first_copy}, {first_copy + 9}) copy, contents""")
    time.sleep(5)
    for node in group.nodes:
        node.drop_page_cache()
    limit_volumes(mib_per_second=125, iops=1000)
    group.run_benchmark(workload="ledger_uuid", connections=1000, duration=LOAD_SECONDS, no_check=True, progress_interval=5)
    first_epoch = group.get_epoch()
    limit_volumes(mib_per_second=15, iops=1000)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        commit_counts = executor.map(overwrite_document, range(1, WRITER_COUNT + 1), [time.monotonic() + LOAD_SECONDS] * WRITER_COUNT)
    print_event(f"the writers committed {sum(commit_counts)} times")
    last_epoch = group.get_epoch()
    group.print_warnings()
if last_epoch != first_epoch:
    print(f"FAIL: the writes changed the primary {last_epoch - first_epoch} times")
    sys.exit(1)
