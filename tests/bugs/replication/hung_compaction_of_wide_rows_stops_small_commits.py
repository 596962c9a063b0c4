# flags: open race long
"""While the compactions of all replicas hang, concurrent loaders of wide rows stop the small commits of another session.

Promise: docs/limits.md (the commits of wide rows wait. "Other commits do not").
Cause: the wide rows that commit before a replica's report takes effect make its backlog critical. Applier::StartBatch then waits
for the compaction, and the lag of the majority throttles all writers. With --control, no compaction hangs.
"""
from consensus_support import IS_CONTROL
from wide_row_support import check_small_commits

check_small_commits(loader_count=8, interval_seconds=0, has_hung_compactions=not IS_CONTROL)
