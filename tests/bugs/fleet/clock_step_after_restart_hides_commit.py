"""After a restart and a backward clock step, `--after-restore` rolls back half of a payment whose commit has expired.

Cause: a restored prepare has no monotonic_prepare_time, so ComputeDecisionTime (src/transaction/two_phase/two_phase.cc)
returns its prepared_at, which precedes the other branch's prepare. --control leaves the clock unchanged.
"""
from audit_support import exit_with_result
from clock_step_support import check_reconciliation

check_reconciliation({"wallets": 0, "merchants": 0}, commit_offset_seconds=-7200, restarts_before_commit=True)
exit_with_result()
