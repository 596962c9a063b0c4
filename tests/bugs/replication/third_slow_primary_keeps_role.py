# flags: long
"""A third primary in a row whose disk becomes slow keeps the role for ten minutes, although the others are fast.

Cause: HandoverPolicy::GetDelayLimit takes a delay that follows two handovers for an effect of the load.
With --control, the third disk becomes slow only after 13 s.
"""
import contextlib
import threading
import time

import psycopg2

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until

with open_group(0) as group:
    nodes = [group.create_node() for _ in range(4)]
    for node in nodes:
        node.mount_faulty_disk()
    group.found_group(nodes)
    group.commit_sql("CREATE TABLE events (id int)")

    def run_client():
        while connection := group.try_connect():
            with contextlib.suppress(psycopg2.Error), contextlib.closing(connection):
                while execute_sql(connection, "INSERT INTO events VALUES (1)"):
                    time.sleep(0.02)

    def delay_syncs_until_handover():
        primary = group.find_primary()
        primary.disk.send_command("add_rule", action="delay", delay_ms=300, operations=["sync"], pattern="*")
        has_handed_over = bool(wait_until(lambda: group.find_primary() is not primary, 20))
        primary.disk.send_command("clear_rules", fails_held_requests=False)
        return has_handed_over

    threading.Thread(target=run_client, daemon=True).start()
    require_result(delay_syncs_until_handover(), "the first primary does not hand over")
    time.sleep(2)
    require_result(delay_syncs_until_handover(), "the second primary does not hand over")
    time.sleep(13 if IS_CONTROL else 2)
    check_equal("the third primary hands over within 20 s", delay_syncs_until_handover(), True)
exit_with_result()
