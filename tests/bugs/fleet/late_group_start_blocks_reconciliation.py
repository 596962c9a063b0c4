# flags: long
"""The groups of a restored fleet start at different times. `fleet reconcile --after-restore --maximum-age-seconds` reports a
payment as too old and leaves its branch prepared, although wallets has its commit and has deleted only an older outcome.

Cause: is_too_old in ReconcileFleet (src/cli/fleet_reconciliation.cc) compares the uptimes of two groups, and the
uptime of wallets has not advanced before its start. --control starts both groups together.
"""
import signal
import time

from audit_support import check_equal, execute_sql, exit_with_result, wait_until
from payments_support import IS_CONTROL, open_fleet, prepare_branch

RETENTION_SECONDS = 10

with (open_fleet(17200, outcome_retention_seconds=RETENTION_SECONDS) as source,
      open_fleet(17300, outcome_retention_seconds=RETENTION_SECONDS) as fleet):
    source.create_groups()
    source.take_backups()
    wallets, merchants = map(source.connect, source.GROUPS)
    execute_sql(wallets, "ROLLBACK PREPARED 'earlier'")
    if not wait_until(lambda: not execute_sql(wallets, "SELECT gid FROM tallydb_gid_outcomes")):
        raise TimeoutError("gid=earlier did not expire")
    prepare_branch(wallets, "payment", -100)
    prepare_branch(merchants, "payment", 100)
    execute_sql(wallets, "COMMIT PREPARED 'payment'")
    source.create_point("point")
    fleet.restore_groups(source, "point")
    if not IS_CONTROL:
        fleet.signal_node("wallets", "db1", signal.SIGKILL)
        time.sleep(1.5 * RETENTION_SECONDS)
        fleet.start_machines()
    fleet.reconcile_payments("--match", "gid", "--after-restore", "--maximum-age-seconds", 10**6)
    if execute_sql(fleet.connect("wallets"), "SELECT gid FROM tallydb_gid_outcomes") != [("payment",)]:
        raise RuntimeError("gid=payment expired in wallets before the reconciliation ended")
    check_equal("balances", fleet.get_balances(), [900, 1100])
exit_with_result()
