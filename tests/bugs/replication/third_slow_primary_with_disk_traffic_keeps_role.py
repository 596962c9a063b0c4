# flags: open long
"""A third primary in a row whose disk becomes slow keeps the role while it writes over 1 MiB/s, although the others are fast (C23).

Cause: HandoverPolicy::GetDelayLimit takes a delay that follows two handovers for an effect of the load, unless the disk is almost idle.
--control writes narrow rows.
"""
import contextlib
import os
import threading
import time

import psycopg2

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until

CLIENT_COUNT, ROW_SIZE_BYTES = 20, 4 if IS_CONTROL else 80_000


def run_client():
    """Commits at most one row a second."""
    while connection := group.try_connect():
        with contextlib.suppress(psycopg2.Error), contextlib.closing(connection):
            while True:
                start_time = time.monotonic()
                execute_sql(connection, "INSERT INTO events VALUES (%s)", [os.urandom(ROW_SIZE_BYTES)])
                time.sleep(max(0, start_time + 1 - time.monotonic()))


def delay_syncs_until_handover():
    time.sleep(2)
    primary = group.find_primary()
    primary.disk.add_rule("delay", ["sync"], "*", delay_ms=300)
    has_handed_over = bool(wait_until(lambda: group.find_primary() is not primary, 20))
    primary.disk.clear_rules()
    return has_handed_over


with open_group(0) as group:
    nodes = [group.create_node() for _ in range(4)]
    for node in nodes:
        node.mount_faulty_disk()
    group.found_group(nodes)
    group.commit_sql("CREATE TABLE events (body bytea)")
    for _ in range(CLIENT_COUNT):
        threading.Thread(target=run_client, daemon=True).start()
        time.sleep(1 / CLIENT_COUNT)
    for ordinal in ("first", "second"):
        require_result(delay_syncs_until_handover(), f"the {ordinal} primary does not hand over")
    check_equal("the third primary hands over within 20 s", delay_syncs_until_handover(), True)
exit_with_result()
