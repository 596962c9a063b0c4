# flags: long
"""Under a load that saturates a shared 20 Mbit/s network, each primary steps down although it commits.

Cause: the eight entries in flight need more than disk_timeout_ms. No node measures its bandwidth, so the
primary cannot distinguish this from primary_with_slow_link_keeps_role.
With --control, the network has 100 Mbit/s.
"""
import runpy

from consensus_support import IS_CONTROL

runpy.run_module("shared_slow_network_deposes_primary",
                 {"PEER_BANDWIDTH": "100mbit" if IS_CONTROL else "20mbit"})
