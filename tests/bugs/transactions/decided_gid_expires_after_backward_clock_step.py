# flags: long
"""After a backward clock step, a decided gid must stay known at least until the clock has reached the time of its decision (S35).

Trigger: the clock of the primary goes back by an hour after COMMIT PREPARED, and outcome_retention_seconds pass.
--control repeats the decision within outcome_retention_seconds.

Cause: OutcomeExpiry::DeleteExpiredOutcomes compares only the uptime of the group, and ignores the stored time of the decision.
"""
import signal
import sys
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from support.clock_offsets import ClockOffsets

with open_group(21200, 1, ["memory_budget_mb=256", "outcome_retention_seconds=3"]) as group:
    clock = ClockOffsets(group.root)
    group.stop_node(0, signal.SIGTERM)
    group.start_node(0, clock.environment)
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY)")
    execute_sql(connection, "BEGIN; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'payment'")
    execute_sql(connection, "COMMIT PREPARED 'payment'")
    clock.set_offsets([-3600])
    time.sleep(0 if "--control" in sys.argv else 6)
    check_equal("result of the repeated COMMIT PREPARED", try_sql(connection, "COMMIT PREPARED 'payment'"), -1)
exit_with_result()
