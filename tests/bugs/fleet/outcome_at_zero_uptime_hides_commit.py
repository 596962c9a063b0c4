# flags: long
"""A group's only deleted outcome is from directly after its start. It prepares while its clock is 10 seconds ahead, and is
then down for 10 seconds. `--after-restore` rolls back its branch of an expired commit.

Cause: the first reading of GroupUptimeClock is 0, so ReconcileFleet (src/cli/fleet_reconciliation.cc) omits the outcome as one
of release 0.1.0. --control stores the outcome 2 seconds later.
"""
from audit_support import exit_with_result
from early_outcome_support import check_reconciliation
from payments_support import IS_CONTROL

check_reconciliation(outcome_delay_seconds=2 if IS_CONTROL else 0, increases_retention=False)
exit_with_result()
