# flags: long open
"""All volumes fall from 3,000 to 600 IOPS at once, as after their burst credits, and the primary hands over to an equal volume.

Promise: C25, a slow disk that the nodes share causes no handover.
Cause: the peak read rate keeps the primary's read queue long, so its log is slow, and the replicas without readers look healthy.
With --control, the volumes have 600 IOPS from the start.
"""
import sys

from cold_read_support import measure_median_commit_ms, open_group_with_documents, start_readers
from limits_support import IS_CONTROL

with open_group_with_documents(3) as group:
    primary, initial_epoch = group.wait_for_primary(), group.get_epoch()
    for node in group.nodes:
        node.limit_volume(mib_per_second=125, iops=600 if IS_CONTROL else 3000)
    start_readers(group, primary)
    initial_ms = measure_median_commit_ms(group, 5)
    assert group.get_epoch() == initial_epoch, "the load caused a handover"
    for node in group.nodes:
        node.limit_volume(mib_per_second=125, iops=600)
    final_ms = measure_median_commit_ms(group, 25)
    handover_lines = group.list_log_lines("handing over")
    print(f"initial_ms={initial_ms}, final_ms={final_ms}")
if handover_lines:
    print(f"FAIL: a handover between equal volumes: {handover_lines}")
    sys.exit(1)
