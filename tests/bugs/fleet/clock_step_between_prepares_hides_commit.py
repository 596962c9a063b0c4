"""After one backward clock step between two prepares, `--after-restore` rolls back half of a payment whose commit has expired.

Cause: ComputeDecisionTime (src/transaction/two_phase/two_phase.cc) ignores only the steps since its own branch's prepare,
so the bound of the deleted outcomes precedes the earlier prepare. --control leaves the clock unchanged.
"""
from audit_support import exit_with_result
from clock_step_support import check_reconciliation

check_reconciliation({"merchants": 0, "wallets": -7200}, commit_offset_seconds=-7200)
exit_with_result()
