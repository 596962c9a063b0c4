# flags: long
"""With two voters, a running copy of the primary makes the original answer a stale read.

Trigger: a copy of the primary's directory runs at another address, and the original is paused.
Cause: the other voter and the copy are "every voter" (Quorum::DiscountMovedVoters), so they elect a primary
and commit. The original alone intersects every majority, so it confirms reads without any response
(RaftPrimary::GetConfirmedRound) until it steps down. With --control, the copy is not started.
"""
import contextlib
import signal
import threading
import time

import psycopg2

from consensus_support import (IS_CONTROL, check_equal, copy_stopped_node, create_payments_table, execute_sql,
                               exit_with_result, open_group)

with open_group(2) as group:
    original, other_node = group.nodes
    create_payments_table(group)
    copy_path = copy_stopped_node(group, original)
    group.promote_node(original)
    connection = group.connect([original])
    copy = group.create_node()
    copy.restore_directory(copy_path)
    copy.change_port(copy.sql_port)
    if not IS_CONTROL:
        copy.start_server()
    time.sleep(3)
    execute_sql(connection, "INSERT INTO filler VALUES (1)")
    original.process.send_signal(signal.SIGSTOP)
    acknowledged_notes = []
    if writer := group.try_connect(timeout_seconds=8, nodes=[other_node]):
        execute_sql(writer, "INSERT INTO payments VALUES ('acknowledged')")
        acknowledged_notes.append("acknowledged")
    print(f"acknowledged_notes={acknowledged_notes}")
    threading.Timer(0.2, original.process.send_signal, [signal.SIGCONT]).start()
    with contextlib.suppress(psycopg2.Error):
        notes = [row[0] for row in execute_sql(connection, "TABLE payments")]
        check_equal("later read on a connection to the original", notes, acknowledged_notes)
exit_with_result()
