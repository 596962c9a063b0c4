# flags: long
"""`--after-restore` must roll back an undecided payment of a restore point that is older than the outcome retention,
although both groups have deleted earlier outcomes.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, wait_until
from payments_support import open_fleet, prepare_branch

RETENTION_SECONDS = 6

with (open_fleet(17200, outcome_retention_seconds=RETENTION_SECONDS) as source,
      open_fleet(17300, outcome_retention_seconds=RETENTION_SECONDS) as fleet):
    source.create_groups()
    source.take_backups()
    connections = list(map(source.connect, source.GROUPS))
    for connection in connections:
        execute_sql(connection, "ROLLBACK PREPARED 'earlier'")
        if not wait_until(lambda: not execute_sql(connection, "SELECT gid FROM tallydb_gid_outcomes")):
            raise TimeoutError("gid=earlier did not expire")
    for connection, amount in zip(connections, (-100, 100)):
        prepare_branch(connection, "payment", amount)
    source.create_point("point")
    time.sleep(RETENTION_SECONDS)
    fleet.restore_groups(source, "point")
    result = fleet.reconcile_payments("--match", "gid", "--after-restore", "--maximum-age-seconds", 10**6)
    check_equal("exit code, and the payment is rolled back", (result.returncode, "rolled back" in result.stdout), (0, True))
exit_with_result()
