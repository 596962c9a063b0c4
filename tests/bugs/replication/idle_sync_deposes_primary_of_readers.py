# flags: long 0.4.0
"""A stall of the writes on a shared disk ends every session and read of a group that only serves reads. Release 0.4.0 serves them throughout.

Promise: C25, a slow disk that the nodes share causes no handover; C6, the primary steps down when a commit makes no progress. No commit is pending.
Cause: ReplicationDriver::ProbeIdleDisk runs under the log timer, so CheckDiskTimeout resigns and makes every voter ineligible.
--control runs release 0.4.0.
"""
import os
import time

import psycopg2

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group

STALL_SECONDS = 15

with open_group(0, ["audit_log=off"], assigns_group_ids=False) as group:
    for _ in range(4):
        node = group.create_node()
        node.mount_faulty_disk()
        if IS_CONTROL:
            node.executable = os.environ["TALLYDB_0_4_0"]
    group.found_group(group.nodes)
    group.commit_sql("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
    time.sleep(5)
    primary, connection = group.find_primary(), group.connect()
    execute_sql(connection, "SELECT * FROM accounts")
    for node in group.nodes:
        node.disk.add_rule("hang", ["write", "sync"])
    error, start_time = None, time.monotonic()
    while not error and time.monotonic() < start_time + STALL_SECONDS:
        try:
            execute_sql(connection, "SELECT * FROM accounts")
        except psycopg2.Error as caught_error:
            error = f"after {time.monotonic() - start_time:.1f} s: {caught_error}"
        time.sleep(0.05)
    has_primary = bool(group.try_connect(5))
    for node in group.nodes:
        node.disk.clear_rules()
    print(*primary.log_path.read_text().splitlines()[-5:], sep="\n")
    check_equal("the error of the reader", error, None)
    check_equal("a primary accepts connections during the stall", has_primary, True)
exit_with_result()
