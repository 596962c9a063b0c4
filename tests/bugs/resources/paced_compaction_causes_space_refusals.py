# flags: long
"""A table of 300 MB is overwritten at 30 MB/s on a volume of 2,200 MB. About 4% of the commits fail with 53100, while the disk and the cores
are idle.

Cause: the rate of CompactionRateController ignores the free space. The compaction of level 0 runs at 32 MiB/s, also while commits are
refused until it ends. Level 0 meanwhile grows, which both uses space and raises EstimateRequiredSpace.
With --control, the volume has 4,000 MB.
"""
import collections
import os
import random
import sys
import time

import psycopg
from limits_support import IS_CONTROL, LimitedGroup, LimitedNode, print_event, run_command

ROW_COUNT, ROW_SIZE_BYTES, BATCH_ROW_COUNT, BYTES_PER_SECOND, DURATION_SECONDS = 75_000, 4000, 100, 30e6, 60
UPSERT = "INSERT INTO documents SELECT * FROM unnest(%b::int[], %b::bytea[]) ON CONFLICT (id) DO UPDATE SET body = excluded.body"


def mount_memory_volume(node, size_mb):
    run_command("mount", "-t", "tmpfs", "-o", f"size={size_mb}m", "volume", node.volume)


LimitedNode.mount_volume = mount_memory_volume
with LimitedGroup(node_count=1, cores_per_node=4, volume_mb=4000 if IS_CONTROL else 2200, memory_budget_mb=1024) as group:
    connection = group.connect()
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body bytea)")
    bodies, outcomes = [os.urandom(ROW_SIZE_BYTES) for _ in range(1000)], collections.Counter()
    start_time = next_time = time.monotonic()
    while next_time < start_time + DURATION_SECONDS:
        try:
            connection.execute(UPSERT, (random.sample(range(ROW_COUNT), BATCH_ROW_COUNT), random.sample(bodies, BATCH_ROW_COUNT)))
            outcomes["committed"] += 1
        except psycopg.errors.DiskFull:
            outcomes["refused"] += 1
        next_time += BATCH_ROW_COUNT * ROW_SIZE_BYTES / BYTES_PER_SECOND
        time.sleep(max(0, next_time - time.monotonic()))
    print_event(dict(outcomes))
    group.print_warnings()
    run_command("umount", "--lazy", group.nodes[0].volume)
if outcomes["refused"] > outcomes.total() / 100:
    print(f"FAIL: {outcomes['refused']} of {outcomes.total()} commits failed with 53100")
    sys.exit(1)
