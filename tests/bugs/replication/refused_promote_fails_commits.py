# flags: long
"""A `promote` that is refused first makes every commit of the continuing primary fail with 08006 until the timeout.

Cause: Switchover (administration.cc) pauses the sequencer once the successor has applied the index at the start of the
request, however far it lags by then, and Sequencer::CheckRecord fails a record during the pause instead of delaying it.
With --control, the replica's syncs are as slow, but nobody runs `promote`.
"""
import collections
import sys
import threading
import time

import psycopg2

from consensus_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, open_connection,
                               open_group)

with open_group(0) as group:
    nodes = [group.create_node() for _ in range(4)]
    primary, slow_node = nodes[0], nodes[3]
    slow_node.mount_faulty_disk()
    group.found_group(nodes)
    group.promote_node(primary)
    group.commit_sql("CREATE TABLE events (id int)")
    errors, is_stopped = [], False

    def run_client():
        connection = None
        while not is_stopped:
            try:
                connection = connection or open_connection([primary])
                execute_sql(connection, "INSERT INTO events VALUES (1)")
            except psycopg2.Error as error:
                errors.append((time.monotonic(), str(error).splitlines()[0]))
                connection = None
            time.sleep(0.01)

    for _ in range(4):
        threading.Thread(target=run_client, daemon=True).start()
    slow_node.disk.send_command("add_rule", action="delay", delay_ms=1300, operations=["sync"], pattern="*")
    time.sleep(3)
    if IS_CONTROL:
        time.sleep(3)
    else:
        result = group.run_administration(slow_node, "promote", check=False)
        print((result.stdout + result.stderr).strip())
        if result.returncode == 0:
            sys.exit(0)  # A switchover that succeeds closes the connections by design.
    is_stopped = True
    if errors:
        print(f"commits failed for {errors[-1][0] - errors[0][0]:.1f} s:", collections.Counter(text for _, text in errors))
    check_equal("failed commits", len(errors), 0)
exit_with_result()
