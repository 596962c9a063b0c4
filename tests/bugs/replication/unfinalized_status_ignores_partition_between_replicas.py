# flags: open long 0.4.0
"""Before the finalization of an upgrade from 0.4.0, `status` promises the failure of any machine while one replica reaches only the primary (C107, C108).

Cause: the pings between replicas need group format 5. --control runs `upgrade finalize` first.
"""
from unfinalized_support import run_before_finalization

run_before_finalization("status_ignores_partition_between_replicas")
