"""Runs one payment across two groups that share a stepped clock, and reconciles it."""
import os
import signal
import struct
import time
from pathlib import Path
from unittest import mock

from audit_support import EXECUTABLE, check_equal, execute_sql, try_sql, wait_until
from payments_support import IS_CONTROL, open_fleet, prepare_branch

LIBRARY_PATH = Path(EXECUTABLE).resolve().with_name("libclock_offset.so").resolve(strict=True)
AMOUNTS = {"wallets": -100, "merchants": 100}


def check_reconciliation(prepare_offsets_seconds, commit_offset_seconds, restarts_before_commit=False, stops_merchants=False,
                         outage_seconds=0, expires_merchants_outcome=False):
    """Prepares each group of prepare_offsets_seconds in order, at its clock offset, and commits only in wallets.

    `fleet reconcile --after-restore` runs after the retention, and must not roll back the branch of merchants.
    With --control, every offset is 0.
    """
    def set_clock_offset(offset_seconds):
        with offset_path.open("r+b") as offset_file:
            offset_file.write(struct.pack("q", 0 if IS_CONTROL else offset_seconds))

    with open_fleet(17200, outcome_retention_seconds=1) as fleet:
        offset_path = fleet.root / "offset"
        offset_path.write_bytes(bytes(8))
        clock_environment = {"LD_PRELOAD": str(LIBRARY_PATH), "CLOCK_OFFSET_PATH": str(offset_path)}
        with mock.patch.dict(os.environ, clock_environment):
            fleet.create_groups()
        if expires_merchants_outcome:
            merchants = fleet.connect("merchants")
            execute_sql(merchants, "ROLLBACK PREPARED 'earlier'")
            if not wait_until(lambda: not execute_sql(merchants, "SELECT gid FROM tallydb_gid_outcomes")):
                raise TimeoutError("gid=earlier did not expire")
        for group, offset_seconds in prepare_offsets_seconds.items():
            time.sleep(1)  # Longer than the margin of the bound, which is half of the retention.
            set_clock_offset(offset_seconds)
            prepare_branch(fleet.connect(group), "payment", AMOUNTS[group])
        if restarts_before_commit:
            fleet.signal_node("wallets", "db1", signal.SIGKILL)
            with mock.patch.dict(os.environ, clock_environment):
                fleet.start_machines()
        set_clock_offset(commit_offset_seconds)
        if stops_merchants:
            fleet.signal_node("merchants", "db1", signal.SIGKILL)
        wallets = fleet.connect("wallets")
        execute_sql(wallets, "COMMIT PREPARED 'payment'")
        execute_sql(wallets, "ROLLBACK PREPARED 'marker'")
        if not wait_until(lambda: not execute_sql(wallets, "SELECT gid FROM tallydb_gid_outcomes WHERE gid = 'marker'")):
            raise TimeoutError("gid=marker did not expire")
        set_clock_offset(prepare_offsets_seconds["wallets"])  # Replaces a wait until the clock has reached the decision's time.
        wait_until(lambda: not execute_sql(wallets, "SELECT gid FROM tallydb_gid_outcomes"))
        if stops_merchants:
            time.sleep(outage_seconds)
            fleet.start_machines()
        merchants = fleet.connect("merchants")
        fleet.reconcile_payments("--match", "gid", "--after-restore", "--maximum-age-seconds", 10**6)
        print("COMMIT PREPARED:", try_sql(merchants, "COMMIT PREPARED 'payment'"))
        check_equal("balances", fleet.get_balances(), [900, 1100])
