# flags: long 0.4.0
"""A shared write stall of a group that only serves reads ends 0.3 s later on the primary, which then ends every session.

Promise: C25, a slow disk that the nodes share causes no handover; C6, no commit is pending. Release 0.4.0 serves the reads throughout.
Cause: ToleratesHungDiskProbe becomes false with the first reports of responding disks, and the probe's disk timeout has already expired.
--control runs release 0.4.0.
"""
import os
import threading
import time

import psycopg2

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group

STALL_SECONDS, PRIMARY_EXTRA_SECONDS = 12, 0.3


def end_stall():
    for node in group.nodes:
        if node is not primary:
            node.disk.clear_rules()
    time.sleep(PRIMARY_EXTRA_SECONDS)
    primary.disk.clear_rules()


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
    timer = threading.Timer(STALL_SECONDS, end_stall)
    timer.start()
    error, start_time = None, time.monotonic()
    while not error and time.monotonic() < start_time + STALL_SECONDS + 3:
        try:
            execute_sql(connection, "SELECT * FROM accounts")
        except psycopg2.Error as caught_error:
            error = f"after {time.monotonic() - start_time:.1f} s: {caught_error}"
        time.sleep(0.05)
    timer.join()
    print(*primary.log_path.read_text().splitlines()[-5:], sep="\n")
    check_equal("the error of the reader", error, None)
exit_with_result()
