"""A node without peers does not start if a sector behind the last entry of its open log segment is unreadable (C35).

Cause: as in bad_sector_recycled_into_new_segment. The sector is within the readahead of the last batch. --control damages nothing.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, open_connection, wait_until
from storage_support import IS_CONTROL, open_group_on_power_loss_disks

with open_group_on_power_loss_disks(15600, 1, ["memory_budget_mb=128"]) as group:
    execute_sql(group.connect(), "CREATE TABLE events (payload text); INSERT INTO events SELECT md5(id::text) FROM generate_series(1, 1000) id")
    group.stop_node(0)
    with max((group.get_node_directory(0) / "log").glob("*.log")).open("rb") as segment:
        content = segment.read()
        assert content.endswith(bytes(8192)), "the segment has no preallocated space"
        if not IS_CONTROL:
            group.disks[0].run_command("make_unreadable", inode_number=os.fstat(segment.fileno()).st_ino, begin=len(content) - 512, end=len(content))
        os.posix_fadvise(segment.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    group.start_node(0)
    rows = wait_until(lambda: execute_sql(open_connection([group.base_port], group.password), "SELECT count(*) FROM events"))
    check_equal("rows after a restart", rows, [(1000,)])
exit_with_result()
