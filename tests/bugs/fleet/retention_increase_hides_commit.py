# flags: long
"""A group prepares while its clock is 10 seconds ahead, and is then down for 10 seconds. After the commit has expired, the
operator increases the retention to an hour. `--after-restore` rolls back the branch, although its group has deleted an outcome.

Cause: ReconcileFleet (src/cli/fleet_reconciliation.cc) compares decision_uptime_bound, which includes the margin of the earlier
retention, with the margin of the current one, and omits the outcome as one of release 0.1.0. --control keeps the retention.
"""
from audit_support import exit_with_result
from early_outcome_support import check_reconciliation
from payments_support import IS_CONTROL

check_reconciliation(outcome_delay_seconds=2, increases_retention=not IS_CONTROL)
exit_with_result()
