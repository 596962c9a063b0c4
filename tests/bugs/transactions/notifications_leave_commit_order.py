# flags: long race
"""Notifications of transactions that share a log entry arrive in another order than their commits.

In each round, eight sessions increment one escrow row, assign `last_writer`, and send that value in a notification. The last commit wins
the assignment, so the last notification must equal the stored value. In some rounds it does not, and a listener keeps a stale value.
The order also differs from that of the change stream, with or without escrow.

Cause: SessionNotifications::CommitTransaction (src/sql/session/session_notifications.cc) takes its ticket before the commit is sequenced,
and NotificationHub::FinishCommit sorts by (log index, ticket), not by the position in the entry.

--control uses exclusive row locking, with which the row lock orders the tickets.
"""
import sys
import time

from audit_support import check_equal, exit_with_result, open_group, wait_until
from history_support import Connection, encode_query

with open_group(24640, 4, ["memory_budget_mb=128", "sql_thread_count=4"]) as group:
    listener, *writers = [Connection("127.0.0.1", group.base_port + group.get_primary_index(), group.password, connect_timeout_seconds=10) for _ in range(9)]
    listener.require_query(f"""CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, last_writer int)
        WITH (row_locking = '{'exclusive' if '--control' in sys.argv else 'escrow'}'); INSERT INTO accounts VALUES (1, 0, 0); LISTEN changes""")
    deadline, mismatches, round_count = time.monotonic() + 30, [], 0
    while time.monotonic() < deadline and len(mismatches) < 3:
        round_count += 1
        for number, writer in enumerate(writers):
            writer.send_bytes(encode_query(f"UPDATE accounts SET balance = balance + 1, last_writer = {number} WHERE id = 1; NOTIFY changes, '{number}'"))
        assert not any([writer.read_reply().sqlstate for writer in writers])
        assert wait_until(lambda: listener.require_query("SELECT 1") and len(listener.notifications) == len(writers)), listener.notifications
        stored_value = listener.require_query("SELECT last_writer FROM accounts").get_value()
        if listener.notifications[-1] != stored_value:
            mismatches.append(f"last commit {stored_value}, notifications {' '.join(listener.notifications)}")
        listener.notifications.clear()
    check_equal(f"rounds of {round_count} whose last notification is not that of the last commit", mismatches, [])
exit_with_result()
