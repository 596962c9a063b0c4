# flags: long open
"""A primary whose volume alone has 450 IOPS before its first heavy reads keeps its role under them.

Promise: C23 (known issue). Cause: the node has no higher peak read rate, so DiskReadLimiter shortens the volume's queue until the log
is fast enough. With --control, the same readers run for 5 s before the volume is limited.
"""
import sys

from cold_read_support import measure_median_commit_ms, open_group_with_documents, start_readers
from limits_support import IS_CONTROL

TIMEOUT_SECONDS = 20

with open_group_with_documents(3) as group:
    primary, initial_epoch = group.wait_for_primary(), group.get_epoch()
    primary.limit_volume(mib_per_second=0, iops=0 if IS_CONTROL else 450)
    start_readers(group, primary)
    if IS_CONTROL:
        measure_median_commit_ms(group, 5)
        assert group.get_epoch() == initial_epoch, "the load caused a handover"
        primary.limit_volume(mib_per_second=0, iops=450)
    commit_ms = measure_median_commit_ms(group, TIMEOUT_SECONDS)
    handover_lines = group.list_log_lines("handing over")
    print(f"commit_ms={commit_ms}", *handover_lines, sep="\n")
if not handover_lines:
    print(f"FAIL: no handover in {TIMEOUT_SECONDS} s from the only volume with 450 IOPS; the median commit takes {commit_ms} ms")
    sys.exit(1)
