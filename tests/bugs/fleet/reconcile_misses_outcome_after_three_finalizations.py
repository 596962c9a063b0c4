# flags: long 0.1.0 0.2.0 0.4.0
"""`--after-restore` rolls back half of a payment whose outcome release 0.1.0 deleted, after releases 0.2.0 and 0.4.0 have finalized its group.

Cause: neither finalization stores a trace of that deletion. --control omits both releases.
"""
import os
import signal

import audit_support
from audit_support import check_equal, execute_sql, exit_with_result, run_command, try_sql, wait_until
from payments_support import IS_CONTROL, open_fleet


def upgrade_group(name):
    fleet.signal_node(name, "db1", signal.SIGKILL)
    if not wait_until(lambda: "Started 1 " in fleet.run_fleet_command("start", "--machine", "db1").stdout):
        raise TimeoutError(f"the node of group {name} did not restart")
    run_command("upgrade", "finalize", "--data-dir", fleet.get_node_directory(name))


current_executable = audit_support.EXECUTABLE
with open_fleet(17200, outcome_retention_seconds=1) as fleet, open_fleet(17300) as copy:
    audit_support.EXECUTABLE = os.environ["TALLYDB_0_1_0"]
    fleet.run_fleet_command("init")
    fleet.start_machines("--create")
    for group in fleet.GROUPS:
        execute_sql(fleet.connect(group), """CREATE TABLE accounts (balance bigint);
            INSERT INTO accounts VALUES (1000)""")
    audit_support.EXECUTABLE = current_executable
    upgrade_group("merchants")
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    for connection, amount in ((wallets, -100), (merchants, 100)):
        execute_sql(connection, f"""BEGIN; UPDATE accounts SET balance = balance + {amount};
            PREPARE TRANSACTION 'payment-1'""")
    execute_sql(wallets, "COMMIT PREPARED 'payment-1'")
    if not wait_until(lambda: not execute_sql(wallets, "SELECT gid FROM tallydb_gid_outcomes")):
        raise TimeoutError("the outcome of gid payment-1 did not expire")
    if not IS_CONTROL:
        for variable_name in ("TALLYDB_0_2_0", "TALLYDB_0_4_0"):
            audit_support.EXECUTABLE = os.environ[variable_name]
            upgrade_group("wallets")
        audit_support.EXECUTABLE = current_executable
    upgrade_group("wallets")
    fleet.take_backups()
    fleet.create_point("point")
    copy.restore_groups(fleet, "point")
    copy.reconcile_payments("--match", "gid", "--after-restore")
    print("COMMIT PREPARED:", try_sql(copy.connect("merchants"), "COMMIT PREPARED 'payment-1'"))
    check_equal("balances", copy.get_balances(), [900, 1100])
exit_with_result()
