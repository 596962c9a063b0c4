# flags: long open
"""Cold reads on the replicas delay every commit several times as much as before 90527e0b. All volumes have 1,000 IOPS.

Promise: B4; replication.md, "Statements wait for their disk reads inside the node, so they neither delay the log much nor look hung".
Cause: only HandoverPolicy calls ProtectLog, so a replica or an only voter keeps 32 reads in its disk's queue, and each log write
passes through that queue about six times. --control omits the readers.
--single uses a group of one voter.
"""
import sys

from cold_read_support import measure_median_commit_ms, open_group_with_documents, start_readers
from limits_support import IS_CONTROL

MAXIMUM_COMMIT_MS = 80

with open_group_with_documents(1 if "--single" in sys.argv else 3) as group:
    primary = group.wait_for_primary()
    for node in group.nodes:
        node.limit_volume(mib_per_second=125, iops=1000)
    initial_ms = measure_median_commit_ms(group, 1)
    for node in [] if IS_CONTROL else [node for node in group.nodes if node is not primary] or [primary]:
        start_readers(group, node)
    measure_median_commit_ms(group, 3)
    loaded_ms = measure_median_commit_ms(group, 6)
    print(f"initial_ms={initial_ms}, loaded_ms={loaded_ms}", *group.list_log_lines("handing over"), sep="\n")
if loaded_ms > MAXIMUM_COMMIT_MS:
    print(f"FAIL: the median commit takes {loaded_ms} ms beside the readers, and {initial_ms} ms without them")
    sys.exit(1)
