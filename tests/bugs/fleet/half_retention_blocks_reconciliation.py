# flags: long
"""An undecided payment is older than half of the outcome retention, but younger than the retention and than every deleted
outcome. `--after-restore` reports it as too old, without any outage or clock error. Release 0.2.0 rolls it back.

Cause: maximum_undecided_age in ReconcileFleet (src/cli/fleet_reconciliation.cc) is at most half of the retention, whatever
the age of the newest deleted outcome. --control omits that outcome.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, wait_until
from payments_support import IS_CONTROL, open_fleet, prepare_branch

RETENTION_SECONDS = 12

with open_fleet(17200, outcome_retention_seconds=RETENTION_SECONDS) as fleet:
    fleet.create_groups()
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    if not IS_CONTROL:
        execute_sql(wallets, "ROLLBACK PREPARED 'earlier'")
    if not wait_until(lambda: not execute_sql(wallets, "SELECT gid FROM tallydb_gid_outcomes")):
        raise TimeoutError("gid=earlier did not expire")
    prepare_branch(wallets, "payment", -100)
    prepare_branch(merchants, "payment", 100)
    time.sleep(0.6 * RETENTION_SECONDS)
    result = fleet.reconcile_payments("--match", "gid", "--after-restore", "--maximum-age-seconds", 10**6)
    check_equal("exit code, and the payment is rolled back", (result.returncode, "rolled back" in result.stdout), (0, True))
exit_with_result()
