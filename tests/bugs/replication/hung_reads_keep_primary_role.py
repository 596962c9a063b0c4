# flags: long
"""A primary whose disk reads hang keeps its role, although three healthy voters are ready. Every client blocks, and the group commits nothing.

The table is larger than the caches. A hang of the whole disk has the same effect for as long as no commit reaches the log.

Cause: a primary measures only writes of the log and the Raft state (NodeHealth::disk_write, src/replication/raft/node_health.h), and
disk_timeout_ms covers only commits in the pipeline (ReplicationDriver::CheckDiskTimeout). The reads wait outside the event loops, so no
SQL thread counts as blocked. Nothing limits or reports their duration.

--control makes the reads of engine/ fail with EIO instead, which moves the role in about 2 s.
"""
import sys

from history_support import check_handover_after_read_fault, enter_private_namespaces

enter_private_namespaces()
sys.exit(not check_handover_after_read_fault("fail" if "--control" in sys.argv else "hang", "*/engine/*", wait_seconds=30))
