"""Reconciles an expired commit after a clock step and an equal outage of a group that has deleted an outcome."""
import os
import signal
import struct
import time
from unittest import mock

from audit_support import check_equal, execute_sql, try_sql, wait_until
from clock_step_support import LIBRARY_PATH
from payments_support import open_fleet, prepare_branch

STEP_SECONDS = 10


def wait_for_expiry(connection):
    if not wait_until(lambda: not execute_sql(connection, "SELECT gid FROM tallydb_gid_outcomes")):
        raise TimeoutError(f"the outcomes at port={connection.info.port} did not expire")


def check_reconciliation(outcome_delay_seconds, increases_retention):
    """merchants stores its first outcome outcome_delay_seconds after its start. Its branch must stay prepared."""
    with open_fleet(17200, outcome_retention_seconds=6) as fleet:
        offset_path = fleet.root / "offset"
        offset_path.write_bytes(bytes(8))
        fleet.create_groups()
        fleet.signal_node("merchants", "db1", signal.SIGKILL)
        with mock.patch.dict(os.environ, LD_PRELOAD=str(LIBRARY_PATH), CLOCK_OFFSET_PATH=str(offset_path)):
            fleet.start_machines()
        wallets, merchants = map(fleet.connect, fleet.GROUPS)
        time.sleep(outcome_delay_seconds)
        execute_sql(merchants, "ROLLBACK PREPARED 'earlier'")
        wait_for_expiry(merchants)
        with offset_path.open("r+b") as offset_file:
            offset_file.write(struct.pack("q", STEP_SECONDS))
        prepare_branch(wallets, "payment", -100)
        prepare_branch(merchants, "payment", 100)
        restart_time = time.monotonic() + STEP_SECONDS
        fleet.signal_node("merchants", "db1", signal.SIGKILL)
        execute_sql(wallets, "COMMIT PREPARED 'payment'")
        wait_for_expiry(wallets)
        time.sleep(max(0, restart_time - time.monotonic()))
        if increases_retention:
            fleet.settings["outcome_retention_seconds"] = 3600
            fleet.write_topology()
        fleet.signal_node("wallets", "db1", signal.SIGKILL)
        fleet.start_machines()
        wallets, merchants = map(fleet.connect, fleet.GROUPS)
        fleet.reconcile_payments("--match", "gid", "--after-restore", "--maximum-age-seconds", 10**6)
        print("COMMIT PREPARED:", try_sql(merchants, "COMMIT PREPARED 'payment'"))
        check_equal("balances", fleet.get_balances(), [900, 1100])
