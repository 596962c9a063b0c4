# flags: open long 0.4.0
"""Before the finalization of an upgrade from 0.4.0, a load that saturates a shared network of 20 Mbit/s deposes each primary (C25).

Cause: the comparison of the bandwidths needs group format 5. --control runs `upgrade finalize` first.
"""
from unfinalized_support import run_before_finalization

run_before_finalization("shared_20_mbit_network_deposes_primary")
