# flags: long 0.2.0
"""A group of format 2 prepares while its clock is ahead, and is finalized after the other group's commit has expired.
`--after-restore --maximum-age-seconds` rolls back its branch, although the group has had a primary since the prepare.

Cause: StorePrepareUptimes (src/transaction/two_phase/outcome_expiry.cc) counts the age of that prepare from the
finalization. --control leaves the clock unchanged.
"""
import os
import signal
import struct
from unittest import mock

import audit_support
from audit_support import check_equal, execute_sql, exit_with_result, run_command, try_sql, wait_until
from clock_step_support import LIBRARY_PATH
from payments_support import IS_CONTROL, open_fleet, prepare_branch


def set_clock_offset(offset_seconds):
    with offset_path.open("r+b") as offset_file:
        offset_file.write(struct.pack("q", offset_seconds))


with open_fleet(17200, outcome_retention_seconds=4) as fleet:
    offset_path = fleet.root / "offset"
    offset_path.write_bytes(bytes(8))
    with mock.patch.object(audit_support, "EXECUTABLE", os.environ["TALLYDB_0_2_0"]):
        fleet.create_groups()
    with mock.patch.dict(os.environ, LD_PRELOAD=str(LIBRARY_PATH), CLOCK_OFFSET_PATH=str(offset_path)):
        for group in fleet.GROUPS:
            fleet.signal_node(group, "db1", signal.SIGKILL)
            if not wait_until(lambda: "Started 1 " in fleet.run_fleet_command("start", "--machine", "db1").stdout):
                raise TimeoutError(f"the node of {group=} did not restart")
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    run_command("upgrade", "finalize", "--data-dir", fleet.get_node_directory("wallets"))
    prepare_branch(wallets, "payment", -100)
    set_clock_offset(0 if IS_CONTROL else 7200)
    prepare_branch(merchants, "payment", 100)
    set_clock_offset(0)
    execute_sql(wallets, "COMMIT PREPARED 'payment'")
    if not wait_until(lambda: not execute_sql(wallets, "SELECT gid FROM tallydb_gid_outcomes")):
        raise TimeoutError("gid=payment did not expire")
    run_command("upgrade", "finalize", "--data-dir", fleet.get_node_directory("merchants"))
    fleet.reconcile_payments("--match", "gid", "--after-restore", "--maximum-age-seconds", 10**6)
    print("COMMIT PREPARED:", try_sql(fleet.connect("merchants"), "COMMIT PREPARED 'payment'"))
    check_equal("balances", fleet.get_balances(), [900, 1100])
exit_with_result()
