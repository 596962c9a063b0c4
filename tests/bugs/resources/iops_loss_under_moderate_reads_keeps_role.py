# flags: long open
"""A primary serves 1,000 cold reads a second. Its volume alone then falls to 450 IOPS, and it keeps the role with under half of that rate.

Promise: C23. Commit 41c7ad7c hands over within 2 s. Cause: the peak read rate is that of the load, not the volume's capacity. Up to
1,250 reads a second, it allows the lowest limit of 4 reads, which keeps the log fast. With --control, the readers have no rate limit.
"""
import sys
import time

from cold_read_support import measure_median_commit_ms, open_group_with_documents, start_readers
from limits_support import IS_CONTROL

TIMEOUT_SECONDS = 25

with open_group_with_documents(3) as group:
    primary, initial_epoch = group.wait_for_primary(), group.get_epoch()
    start_readers(group, primary, *([] if IS_CONTROL else ["--rate=1000"]))
    measure_median_commit_ms(group, 5)
    assert group.get_epoch() == initial_epoch, "the load caused a handover"
    primary.limit_volume(mib_per_second=0, iops=450)
    fault_time = time.monotonic()
    commit_ms = measure_median_commit_ms(group, TIMEOUT_SECONDS)
    handover_lines = group.list_log_lines("handing over")
    print(f"elapsed_seconds={time.monotonic() - fault_time:.1f}, commit_ms={commit_ms}", *handover_lines, sep="\n")
if not handover_lines:
    print(f"FAIL: no handover in {TIMEOUT_SECONDS} s after the volume fell to 450 IOPS under 1,000 reads a second")
    sys.exit(1)
