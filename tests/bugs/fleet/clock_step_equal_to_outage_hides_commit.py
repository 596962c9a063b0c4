# flags: long
"""A group that has never deleted an outcome prepares while its clock is ahead by more than the retention, and is then
down for the same duration. `--after-restore` rolls back its branch of an expired commit.

Cause: the groups have the same rows as after a later prepare with a correct clock. --control leaves the clock unchanged.
"""
import os
import signal
import struct
import time
from unittest import mock

from audit_support import check_equal, execute_sql, exit_with_result, try_sql, wait_until
from clock_step_support import LIBRARY_PATH
from payments_support import IS_CONTROL, open_fleet, prepare_branch

STEP_SECONDS = 10

with open_fleet(17200, outcome_retention_seconds=6) as fleet:
    offset_path = fleet.root / "offset"
    offset_path.write_bytes(struct.pack("q", 0 if IS_CONTROL else STEP_SECONDS))
    fleet.create_groups()
    fleet.signal_node("merchants", "db1", signal.SIGKILL)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(LIBRARY_PATH), CLOCK_OFFSET_PATH=str(offset_path)):
        fleet.start_machines()
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    prepare_branch(wallets, "payment", -100)
    prepare_branch(merchants, "payment", 100)
    restart_time = time.monotonic() + STEP_SECONDS
    fleet.signal_node("merchants", "db1", signal.SIGKILL)
    execute_sql(wallets, "COMMIT PREPARED 'payment'")
    if not wait_until(lambda: not execute_sql(wallets, "SELECT gid FROM tallydb_gid_outcomes")):
        raise TimeoutError("gid=payment did not expire")
    time.sleep(max(0, restart_time - time.monotonic()))
    fleet.start_machines()
    merchants = fleet.connect("merchants")
    fleet.reconcile_payments("--match", "gid", "--after-restore", "--maximum-age-seconds", 10**6)
    print("COMMIT PREPARED:", try_sql(merchants, "COMMIT PREPARED 'payment'"))
    check_equal("balances", fleet.get_balances(), [900, 1100])
exit_with_result()
