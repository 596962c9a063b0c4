# flags: long
"""A group prepares while its clock is ahead, and is down until the clock has passed the prepare's time.
`--after-restore` rolls back its branch of an expired commit.

Cause: ReconcileFleet (src/cli/fleet_reconciliation.cc) does not date the prepare by the uptime since its own
group's deleted outcome. --control leaves the clock unchanged.
"""
from audit_support import exit_with_result
from clock_step_support import check_reconciliation

check_reconciliation({"wallets": 0, "merchants": 6}, commit_offset_seconds=0, stops_merchants=True, outage_seconds=8,
                     expires_merchants_outcome=True)
exit_with_result()
