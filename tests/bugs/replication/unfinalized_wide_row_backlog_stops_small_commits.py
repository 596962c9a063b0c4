# flags: open long 0.4.0
"""Before the finalization of an upgrade from 0.4.0, a backlog of wide rows on the replicas stops small commits, even beside one slow loader.

Cause: a replica's report of its backlog needs group format 5, so the primary does not delay the wide rows before that backlog
is critical. Hung compactions make the backlog independent of the machine's speed. --control runs `upgrade finalize` first.
"""
from consensus_support import Group
from unfinalized_support import add_upgrade
from wide_row_support import check_small_commits

check_small_commits(loader_count=1, interval_seconds=0.25, found_group=add_upgrade(Group.found_group))
