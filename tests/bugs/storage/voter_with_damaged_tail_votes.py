"""A voter whose last log block is damaged forgets acknowledged entries and still votes, so the group loses commits.

Cause: as in confirmed_log_tail_lost_silently. One 4 KiB block holds several batches and their confirmation, so RecoverSegments
(src/log/log_recovery.cc) assumes a torn write, and has_lost_entries stays false. Three voters lose power, one of them lagged, one has
the damaged block, and the intact primary starts late. With --four-voters, two of four have such a block.
--control damages the block before it; the group then waits for the primary.
"""
import os
import sys
import time

from recovery_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group,
                              require_result, wait_until)

BLOCK_SIZE = 4096
with open_group(0) as group:
    nodes = [group.create_node() for _ in range(4 if "--four-voters" in sys.argv else 3)]
    for node in nodes:
        node.mount_faulty_disk()
    group.found_group(nodes)
    primary, connection = group.find_primary(), group.connect()
    lagging, *damaged_nodes = [node for node in nodes if node is not primary]
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY)")
    require_result(wait_until(lambda: lagging.query_rows("SELECT count(*) FROM payments")), "no table")
    time.sleep(2)  # The engine sync that follows the founding must not include the payments.
    lagging.cut_power()
    segments, row_count = [max((node.directory / "log").glob("*.log")) for node in damaged_nodes], 0

    def get_last_sector_number(segment):
        return len(segment.read_bytes().rstrip(b"\0")) // 512

    while row_count < 30 or (row_count < 100 and any(get_last_sector_number(segment) % 8 > 6 for segment in segments)):
        row_count += execute_sql(connection, f"INSERT INTO payments VALUES ({row_count})")
    block_numbers = [get_last_sector_number(segment) // 8 - IS_CONTROL for segment in segments]
    time.sleep(3)  # ConfirmTail runs.
    for node in (primary, *damaged_nodes):
        node.process.kill()
    for node in (primary, *damaged_nodes):
        node.cut_power()
    for segment, block_number in zip(segments, block_numbers):
        with segment.open("r+b") as file:
            os.pwrite(file.fileno(), b"\xa5" * BLOCK_SIZE, block_number * BLOCK_SIZE)
    for node in (lagging, *damaged_nodes):
        node.start_server()
    print("a primary without the former one:", bool(group.try_connect(6)))
    primary.start_server()
    check_equal("acknowledged payments", group.commit_sql("SELECT count(*) FROM payments"), [(row_count,)])
    print("on the former primary:", wait_until(lambda: primary.query_rows("SELECT count(*) FROM payments"), 6))
exit_with_result()
