# flags: long 0.3.0
"""A 0.1.0 node that was paused during `upgrade finalize` gets no further entry, but the new `fleet status` and `status` print it as a serving
replica with a lag of 0, however old its data are.

Cause: a report of 0.1.0 lacks is_apply_lag_known, which NodeReport (src/server/node_report.h) then takes as true. The commands do not
compare it with the primary's report of that member. --control upgrades that node too.
The script uses release 0.3.0, the oldest that can share a group with this one.
"""
import os
import signal
import time

from audit_support import check_equal, execute_sql, exit_with_result, run_command, try_sql
from upgrade_support import (IS_CONTROL, NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade,
                             open_release_group, start_nodes)

with open_release_group(RELEASE_3_EXECUTABLE, 23480, node_count=4) as group:
    execute_sql(group.connect(), "CREATE TABLE accounts (balance int); INSERT INTO accounts VALUES (100)")
    for index in range(4 if IS_CONTROL else 3):
        group.stop_node(index, signal.SIGTERM)
        start_nodes(group, NEW_EXECUTABLE)
    os.kill(group.get_pid(3), signal.SIGSTOP)
    time.sleep(4)
    finalize_upgrade(group)
    os.kill(group.get_pid(3), signal.SIGCONT)
    execute_sql(group.connect(), "UPDATE accounts SET balance = 0")
    time.sleep(10)
    output = run_command("status", "--dir", group.directory, check=False).stdout
    line = next(line for line in output.splitlines() if line.startswith(f"127.0.0.1:{group.base_port + 13}"))
    print(line)
    if "0.000 s" in line:
        check_equal("balance on the node with lag 0, 10 s after the commit", try_sql(group.connect(3), "TABLE accounts"), [(0,)])
exit_with_result()
