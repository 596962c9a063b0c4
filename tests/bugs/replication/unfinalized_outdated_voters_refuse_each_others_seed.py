# flags: open long race 0.4.0
"""Before the finalization of an upgrade from 0.4.0, two outdated voters with little disk space wait for each other's seed, and commits stop (C18, C97).

Cause: a voter reports the end of its log only from group format 5. --control runs `upgrade finalize` first.
"""
from unfinalized_support import run_before_finalization

run_before_finalization("outdated_voters_refuse_each_others_seed")
