"""After a backward clock step, `--after-restore` rolls back half of a payment whose commit has expired.

IsNewerOutcome (src/transaction/two_phase/outcome_expiry.cc) compares uptimes, so an outcome from after the
step replaces the bound with a time before the payment's prepare. Both groups have the same clock, and the
copy has a longer retention than its source. --control leaves the clock unchanged.
"""
import os
import struct
from pathlib import Path
from unittest import mock

from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, try_sql, wait_until
from payments_support import IS_CONTROL, open_fleet, prepare_branch

LIBRARY_PATH = Path(EXECUTABLE).resolve().with_name("libclock_offset.so").resolve(strict=True)


def wait_for_expiry(connection):
    if not wait_until(lambda: not execute_sql(connection, "SELECT gid FROM tallydb_gid_outcomes")):
        raise TimeoutError("the outcomes did not expire")


with open_fleet(17200, outcome_retention_seconds=1) as fleet, open_fleet(17300) as copy:
    offset_path = fleet.root / "offset"
    offset_path.write_bytes(bytes(8))
    with mock.patch.dict(os.environ, LD_PRELOAD=str(LIBRARY_PATH), CLOCK_OFFSET_PATH=str(offset_path)):
        fleet.create_groups()
    fleet.take_backups()
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    prepare_branch(wallets, "payment-1", -100)
    prepare_branch(merchants, "payment-1", 100)
    execute_sql(wallets, "COMMIT PREPARED 'payment-1'")
    wait_for_expiry(wallets)
    with offset_path.open("r+b") as offset_file:
        offset_file.write(struct.pack("q", 0 if IS_CONTROL else -7200))
    execute_sql(wallets, "ROLLBACK PREPARED 'payment-2'")
    wait_for_expiry(wallets)
    fleet.create_point("point")
    copy.restore_groups(fleet, "point")
    copy.reconcile_payments("--match", "gid", "--after-restore")
    print("COMMIT PREPARED:", try_sql(copy.connect("merchants"), "COMMIT PREPARED 'payment-1'"))
    check_equal("balances", copy.get_balances(), [900, 1100])
exit_with_result()
