# flags: open long
"""One entry that takes 5 s on the link ends the catch-up from a log donor, and the last engine outside the primary's zone is seeded.

Promise (zones.md): no such seed if another voter has the entries, unless the voter stores nothing for 6 election timeouts.
Cause: the primary names another donor after 2 election timeouts, and each new request adds another copy of the entry to the link.
--control writes the same bytes in eight rows.
"""
import runpy

runpy.run_module("donor_rotation_discards_wide_entry", {"PEER_BANDWIDTH": "55mbit"})
