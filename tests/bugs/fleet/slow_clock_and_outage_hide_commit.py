# flags: long
"""The clock of wallets is two hours behind. merchants has a correct clock, has deleted an outcome, and is down for a few
seconds after its prepare. `--after-restore` rolls back that branch after the commit in wallets has expired.

Cause: ReconcileFleet (src/cli/fleet_reconciliation.cc) detects a prepare whose clock was ahead, but not a deleted
outcome whose clock was behind. --control leaves the clock unchanged.
"""
import os
import signal
import struct
from unittest import mock

from audit_support import check_equal, execute_sql, exit_with_result, try_sql, wait_until
from clock_step_support import LIBRARY_PATH
from payments_support import IS_CONTROL, open_fleet, prepare_branch


def wait_for_expiry(connection):
    if not wait_until(lambda: not execute_sql(connection, "SELECT gid FROM tallydb_gid_outcomes")):
        raise TimeoutError(f"the outcomes at port={connection.info.port} did not expire")


with open_fleet(17200, outcome_retention_seconds=6) as fleet:
    fleet.create_groups()
    offset_path = fleet.root / "offset"
    offset_path.write_bytes(struct.pack("q", 0 if IS_CONTROL else -7200))
    fleet.signal_node("wallets", "db1", signal.SIGKILL)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(LIBRARY_PATH), CLOCK_OFFSET_PATH=str(offset_path)):
        fleet.start_machines()
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    execute_sql(merchants, "ROLLBACK PREPARED 'earlier'")
    wait_for_expiry(merchants)
    prepare_branch(wallets, "payment", -100)
    prepare_branch(merchants, "payment", 100)
    fleet.signal_node("merchants", "db1", signal.SIGKILL)
    execute_sql(wallets, "COMMIT PREPARED 'payment'")
    wait_for_expiry(wallets)
    fleet.start_machines()
    merchants = fleet.connect("merchants")
    fleet.reconcile_payments("--match", "gid", "--after-restore", "--maximum-age-seconds", 10**6)
    print("COMMIT PREPARED:", try_sql(merchants, "COMMIT PREPARED 'payment'"))
    check_equal("balances", fleet.get_balances(), [900, 1100])
exit_with_result()
