# flags: long 0.2.0
"""`--after-restore` rolls back half of a committed payment whose outcome release 0.2.0 has deleted.

The repository of 0.2.0 has no outcome_expiry_bound, and ReconcileFleet (src/cli/fleet_reconciliation.cc)
takes an absent bound as proof that no outcome was deleted. The copy has a longer retention than its source,
so the age limit does not apply. --control runs the source with the current release.
"""
import os

import audit_support
from audit_support import check_equal, execute_sql, exit_with_result, try_sql, wait_until
from payments_support import IS_CONTROL, open_fleet, prepare_branch

current_executable = audit_support.EXECUTABLE
with open_fleet(17200, outcome_retention_seconds=1) as fleet, open_fleet(17300) as copy:
    if not IS_CONTROL:
        audit_support.EXECUTABLE = os.environ["TALLYDB_0_2_0"]
    fleet.create_groups()
    fleet.take_backups()
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    prepare_branch(wallets, "payment-1", -100)
    prepare_branch(merchants, "payment-1", 100)
    execute_sql(wallets, "COMMIT PREPARED 'payment-1'")
    if not wait_until(lambda: not execute_sql(wallets, "SELECT gid FROM tallydb_gid_outcomes")):
        raise TimeoutError("the outcome of gid payment-1 did not expire")
    fleet.create_point("point")
    audit_support.EXECUTABLE = current_executable
    copy.restore_groups(fleet, "point")
    copy.reconcile_payments("--match", "gid", "--after-restore")
    print("COMMIT PREPARED:", try_sql(copy.connect("merchants"), "COMMIT PREPARED 'payment-1'"))
    check_equal("balances", copy.get_balances(), [900, 1100])
exit_with_result()
