# flags: long 0.1.0
"""The last outcome of merchants is from release 0.1.0, and precedes `upgrade finalize` by more than the retention. After it
has expired, `--after-restore` reports a new undecided payment as too old, without any clock step or long outage.

Cause: minimum_snapshot_times in ReconcileFleet (src/cli/fleet_reconciliation.cc) adds the uptime to the time of that
outcome, but the uptime starts at the finalization. --control omits that outcome.
"""
import os
import signal
import time
from unittest import mock

import audit_support
from audit_support import check_equal, execute_sql, exit_with_result, run_command, wait_until
from payments_support import IS_CONTROL, open_fleet, prepare_branch

RETENTION_SECONDS = 6

with open_fleet(17200, outcome_retention_seconds=3600) as fleet:
    with mock.patch.object(audit_support, "EXECUTABLE", os.environ["TALLYDB_0_1_0"]):
        fleet.create_groups()
    if not IS_CONTROL:
        execute_sql(fleet.connect("merchants"), "ROLLBACK PREPARED 'earlier'")
    fleet.settings["outcome_retention_seconds"] = RETENTION_SECONDS
    fleet.write_topology()
    for group in fleet.GROUPS:
        fleet.signal_node(group, "db1", signal.SIGKILL)
    fleet.start_machines()
    connections = list(map(fleet.connect, fleet.GROUPS))
    time.sleep(1.5 * RETENTION_SECONDS)
    for group in fleet.GROUPS:
        run_command("upgrade", "finalize", "--data-dir", fleet.get_node_directory(group))
    execute_sql(connections[0], "ROLLBACK PREPARED 'later'")
    for connection in connections:
        if not wait_until(lambda: not execute_sql(connection, "SELECT gid FROM tallydb_gid_outcomes")):
            raise TimeoutError(f"the outcomes at port={connection.info.port} did not expire")
    for connection, amount in zip(connections, (-100, 100)):
        prepare_branch(connection, "payment", amount)
    result = fleet.reconcile_payments("--match", "gid", "--after-restore", "--maximum-age-seconds", 10**6)
    check_equal("exit code, and the payment is rolled back", (result.returncode, "rolled back" in result.stdout), (0, True))
exit_with_result()
