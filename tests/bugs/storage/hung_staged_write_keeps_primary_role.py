# flags: long
"""A primary whose writes of table files hang keeps its role, while a large COMMIT waits and holds its row locks.

Trigger: the writes and syncs of table files hang on the primary, and a client commits 10 MB. The load is too low
to fill the memtables, which would cause a handover.

Cause: Pipeline::WaitForStaging (src/commit/pipeline/pipeline.cc) has no deadline, and no timer covers
LargeWriteStager::BuildFiles. The commit record is not sequenced yet, so ReplicationDriver::CheckDiskTimeout finds
no stalled entry.

--control omits the disk fault.
"""
from staging_support import check_step_down

check_step_down(["write", "sync"], "*.sst", is_prepared=False)
