"""After a backward clock step, `--after-restore` rolls back half of a payment whose commit has expired.

Cause: the bound of the deleted outcomes was the minimum of the decision's time and the deletion's time. A step before
either makes it earlier than the other branch's prepare. Both groups have the same clock. --control leaves it unchanged.
"""
import os
import struct
import time
from pathlib import Path
from unittest import mock

from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, try_sql, wait_until
from payments_support import IS_CONTROL, open_fleet, prepare_branch

LIBRARY_PATH = Path(EXECUTABLE).resolve().with_name("libclock_offset.so").resolve(strict=True)


def set_clock_offset(offset_seconds):
    with offset_path.open("r+b") as offset_file:
        offset_file.write(struct.pack("q", 0 if IS_CONTROL else offset_seconds))


# After a step of 2 s, the clock reaches the time of the decision again, and the outcome must expire.
for is_step_before_commit, offset_seconds in [(True, -7200), (False, -7200), (True, -2)]:
    with open_fleet(17200, outcome_retention_seconds=1) as fleet:
        offset_path = fleet.root / "offset"
        offset_path.write_bytes(bytes(8))
        with mock.patch.dict(os.environ, LD_PRELOAD=str(LIBRARY_PATH), CLOCK_OFFSET_PATH=str(offset_path)):
            fleet.create_groups()
        wallets, merchants = map(fleet.connect, fleet.GROUPS)
        prepare_branch(wallets, "payment", -100)
        time.sleep(1)  # Longer than the margin of the bound, which is half of the retention.
        prepare_branch(merchants, "payment", 100)
        if is_step_before_commit:
            set_clock_offset(offset_seconds)
        execute_sql(wallets, "COMMIT PREPARED 'payment'")
        set_clock_offset(offset_seconds)
        execute_sql(wallets, "ROLLBACK PREPARED 'marker'")
        expiring_gids = ["marker", "payment"] if offset_seconds == -2 else ["marker"]
        if not wait_until(lambda: not execute_sql(wallets, "SELECT gid FROM tallydb_gid_outcomes WHERE gid = ANY (%s)", [expiring_gids])):
            raise TimeoutError(f"gids={expiring_gids} did not expire")
        fleet.reconcile_payments("--match", "gid", "--after-restore", "--maximum-age-seconds", 10**6)
        print("COMMIT PREPARED:", try_sql(merchants, "COMMIT PREPARED 'payment'"))
        check_equal(f"balances with {is_step_before_commit=} and {offset_seconds=}", fleet.get_balances(), [900, 1100])
exit_with_result()
