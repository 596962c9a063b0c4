"""`fleet reconcile --after-restore` rolls back the second branch of a committed payment, and exits with 0.

ReconcileFleet (src/cli/fleet_reconciliation.cc) compares a prepare's age with the current outcome_retention_seconds,
not with the retention under which the outcomes were deleted. The two differ in a copy for "Total over several groups",
whose own topology has the default retention, and in any fleet whose retention was raised.
"""
from audit_support import check_equal, execute_sql, exit_with_result, wait_until
from payments_support import IS_CONTROL, open_fleet, prepare_branch

RETENTION = {"outcome_retention_seconds": 3}
with open_fleet(17200, **RETENTION) as fleet, open_fleet(17300, **(RETENTION if IS_CONTROL else {})) as copy:
    fleet.create_groups()
    fleet.take_backups()
    wallets = fleet.connect("wallets")
    prepare_branch(wallets, "payment-1", -100)
    prepare_branch(fleet.connect("merchants"), "payment-1", 100)
    execute_sql(wallets, "COMMIT PREPARED 'payment-1'")
    wait_until(lambda: not execute_sql(wallets, "SELECT gid FROM tallydb_gid_outcomes"), 15)
    fleet.create_point("end-of-day")
    copy.restore_groups(fleet, "end-of-day")
    if copy.reconcile_payments("--match", "gid", "--after-restore").returncode == 0:
        check_equal("balances after a successful reconciliation", copy.get_balances(), [900, 1100])
    else:
        check_equal("prepares after a refusal", execute_sql(copy.connect("merchants"), "SELECT gid FROM pg_prepared_xacts"), [("payment-1",)])
exit_with_result()
