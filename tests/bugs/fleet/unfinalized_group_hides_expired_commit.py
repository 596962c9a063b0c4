# flags: long 0.2.0
"""No group is finalized, and merchants prepares while the clock is ahead. wallets commits with a correct clock, and
deletes the outcome. `--after-restore` rolls back the branch of merchants, without any outage.

Cause: a group of format 2 does not record the deletion, so ReconcileFleet (src/cli/fleet_reconciliation.cc) relies on
the wall clock and --maximum-age-seconds, which equals the retention. --control finalizes wallets.
"""
import os
import signal
import struct
import time
from unittest import mock

import audit_support
from audit_support import check_equal, execute_sql, exit_with_result, run_command, try_sql, wait_until
from clock_step_support import LIBRARY_PATH
from payments_support import IS_CONTROL, open_fleet, prepare_branch

RETENTION_SECONDS = 6
STEP_SECONDS = 12


def set_clock_offset(offset_seconds):
    with offset_path.open("r+b") as offset_file:
        offset_file.write(struct.pack("q", offset_seconds))


with open_fleet(17200, outcome_retention_seconds=RETENTION_SECONDS) as fleet:
    offset_path = fleet.root / "offset"
    offset_path.write_bytes(bytes(8))
    with mock.patch.object(audit_support, "EXECUTABLE", os.environ["TALLYDB_0_2_0"]):
        fleet.create_groups()
    for group in fleet.GROUPS:
        fleet.signal_node(group, "db1", signal.SIGKILL)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(LIBRARY_PATH), CLOCK_OFFSET_PATH=str(offset_path)):
        fleet.start_machines()
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    if IS_CONTROL:
        run_command("upgrade", "finalize", "--data-dir", fleet.get_node_directory("wallets"))
    prepare_branch(wallets, "payment", -100)
    set_clock_offset(STEP_SECONDS)
    prepare_branch(merchants, "payment", 100)
    reconciliation_time = time.monotonic() + STEP_SECONDS
    set_clock_offset(0)
    execute_sql(wallets, "COMMIT PREPARED 'payment'")
    if not wait_until(lambda: not execute_sql(wallets, "SELECT gid FROM tallydb_gid_outcomes")):
        raise TimeoutError("gid=payment did not expire")
    time.sleep(max(0, reconciliation_time - time.monotonic()))  # A prepare from the future is reported as too old.
    fleet.reconcile_payments("--match", "gid", "--after-restore", "--maximum-age-seconds", RETENTION_SECONDS)
    print("COMMIT PREPARED:", try_sql(merchants, "COMMIT PREPARED 'payment'"))
    check_equal("balances", fleet.get_balances(), [900, 1100])
exit_with_result()
