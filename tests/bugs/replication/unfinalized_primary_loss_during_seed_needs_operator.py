# flags: open long 0.4.0
"""Before the finalization of an upgrade from 0.4.0, commits stop if the primary is lost while it seeds the only other full voter (C18, C96).

Cause: the return to the retained engine needs group format 5. --control runs `upgrade finalize` first.
"""
from unfinalized_support import run_before_finalization

run_before_finalization("primary_loss_during_seed_needs_operator")
