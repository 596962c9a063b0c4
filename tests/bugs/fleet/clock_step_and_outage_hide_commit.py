# flags: long
"""A group prepares while its clock is ahead, and is then down. `--after-restore` rolls back its branch of an expired commit.

Cause: the prepare is newer than the deleted outcome both by the wall clock and by the uptime. --control leaves the clock unchanged.
"""
from audit_support import exit_with_result
from clock_step_support import check_reconciliation

check_reconciliation({"wallets": 0, "merchants": 7200}, commit_offset_seconds=0, stops_merchants=True)
exit_with_result()
