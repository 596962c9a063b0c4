# flags: long
"""A primary whose disk reads hang keeps its role, while COMMIT PREPARED waits without limit and holds its row locks.

Trigger: the primary's disk stops answering reads while the rows in use are cached, and a coordinator then commits
a prepared transaction of 10 MB. Three healthy voters could commit it.

Cause: LargeCommitQueue::VerifyStagedFiles (src/commit/large_write/large_commit_queue.cc) waits with kNoDeadline for
a FileVerifier, whose reads the hang detector of table files does not cover. The commit record is not sequenced yet,
so ReplicationDriver::CheckDiskTimeout finds no stalled entry.

--control omits the disk fault.
"""
from staging_support import check_step_down

check_step_down(["read"], "*", is_prepared=True)
