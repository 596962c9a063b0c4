# flags: long 0.1.0 0.2.0
"""`--after-restore` rolls back half of a committed payment whose outcome release 0.1.0 has deleted. The
upgraded groups have a longer retention than before, so the age limit does not apply.

Cause: ReadOutcomeExpiryRecord (src/transaction/two_phase/outcome_expiry.cc) takes an absent `uptime` row as
proof that no outcome was deleted. Release 0.1.0 deletes outcomes, and stores no such row.
--control starts with release 0.2.0.
"""
import os

import audit_support
from audit_support import check_equal, execute_sql, exit_with_result, try_sql, wait_until
from payments_support import IS_CONTROL, open_fleet

current_executable = audit_support.EXECUTABLE
with open_fleet(17200, outcome_retention_seconds=1) as fleet:
    audit_support.EXECUTABLE = os.environ["TALLYDB_0_2_0" if IS_CONTROL else "TALLYDB_0_1_0"]
    fleet.run_fleet_command("init")
    fleet.start_machines("--create")
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    for connection, amount in ((wallets, -100), (merchants, 100)):
        execute_sql(connection, "CREATE TABLE accounts (balance bigint); INSERT INTO accounts VALUES (1000)")
        execute_sql(connection, f"""BEGIN; UPDATE accounts SET balance = balance + {amount};
            PREPARE TRANSACTION 'payment-1'""")
    execute_sql(wallets, "COMMIT PREPARED 'payment-1'")
    if not wait_until(lambda: not execute_sql(wallets, "SELECT gid FROM tallydb_gid_outcomes")):
        raise TimeoutError("the outcome of gid payment-1 did not expire")
    fleet.run_fleet_command("stop", "--machine", "db1")
    audit_support.EXECUTABLE = current_executable
    fleet.settings["outcome_retention_seconds"] = 604800
    fleet.write_topology()
    fleet.start_machines()
    fleet.reconcile_payments("--match", "gid", "--after-restore")
    print("COMMIT PREPARED:", try_sql(fleet.connect("merchants"), "COMMIT PREPARED 'payment-1'"))
    check_equal("balances", fleet.get_balances(), [900, 1100])
exit_with_result()
