"""If the clock is ahead only during one prepare, `--after-restore` rolls back half of a payment whose commit has expired.

Cause: that branch's prepared_at exceeds the other group's bound of the deleted outcomes. --control leaves the clock unchanged.
"""
from audit_support import exit_with_result
from clock_step_support import check_reconciliation

check_reconciliation({"wallets": 0, "merchants": 7200}, commit_offset_seconds=0)
exit_with_result()
