# flags: long
"""A group that has never deleted an outcome prepares while its clock is ahead, and is down until the clock has passed
the prepare's time. `--after-restore` rolls back its branch of an expired commit.

Cause: ReconcileFleet does not add the outage to the prepare's age by uptime. --control leaves the clock unchanged.
"""
from audit_support import exit_with_result
from clock_step_support import check_reconciliation

check_reconciliation({"wallets": 0, "merchants": 6}, commit_offset_seconds=0, stops_merchants=True, outage_seconds=8)
exit_with_result()
