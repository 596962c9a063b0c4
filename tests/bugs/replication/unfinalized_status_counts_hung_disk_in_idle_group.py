# flags: open long 0.4.0
"""Before the finalization of an upgrade from 0.4.0, `status` counts a replica of an idle group whose disk hangs (C107, C108).

Cause: a replica's report of a hung sync needs group format 5. --control runs `upgrade finalize` first.
"""
from unfinalized_support import run_before_finalization

run_before_finalization("status_counts_hung_disk_in_idle_group")
