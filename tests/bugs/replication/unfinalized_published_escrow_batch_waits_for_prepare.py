# flags: open long 0.4.0
"""Before the finalization of an upgrade from 0.4.0, a batch of 5,000 increments of a published escrow table waits for a prepare (C56, C57).

Cause: the lower growth limit of the reservations after the 4,096th needs group format 5, so the batch locks those rows exclusively.
--control runs `upgrade finalize` first.
"""
from unfinalized_support import run_before_finalization

run_before_finalization("published_escrow_batch_waits_for_prepare")
