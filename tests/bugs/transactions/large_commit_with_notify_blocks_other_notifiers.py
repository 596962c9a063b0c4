# flags: long
"""A large transaction is replicated while others commit (C8), and undelivered notifications do not fail the notifiers (S47, C67).

Trigger: a transaction loads 200 MB and runs one NOTIFY. Meanwhile four connections commit single rows, each with a notification of 6 KB, and
a listener reads at once. There is no fault. No notification arrives during the whole upload, and the small transactions fail with 53200.
At the commit, the held notifications enter the queue together, so the listener is disconnected as too slow and loses all of them.
--control omits the NOTIFY of the large transaction.

Cause: SessionNotifications::CommitTransaction takes its ticket (NotificationHub::BeginCommit) before Commit, which uploads the chunks and waits
for their staging. FinishCommit holds back every later commit's notifications while that ticket is open, although the large transaction gets its
commit number only when it is sequenced. The held notifications stay charged to the hub's budget, so ChargeNotification fails.
"""
import collections
import select
import sys
import threading
import time

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

DELAY_LIMIT_SECONDS = 2
stop_event, results, delays = threading.Event(), collections.Counter(), [0]


def run_notifier(connection):
    while not stop_event.wait(0.001):
        result = try_sql(connection, "INSERT INTO payments DEFAULT VALUES; SELECT pg_notify('payments', %s)", [str(time.monotonic()).ljust(6000)])
        results[result if isinstance(result, str) else "committed"] += 1


def run_listener(connection):
    while select.select([connection], [], [], 2)[0] or not stop_event.is_set():
        try:
            connection.poll()
        except psycopg2.Error:
            return
        delays.extend(time.monotonic() - float(notification.payload) for notification in connection.notifies)
        connection.notifies.clear()


with open_group(21400, 4, ["memory_budget_mb=256", "sql_thread_count=2", "audit_log=off"]) as group:
    loader, listener = group.connect(), group.connect()
    execute_sql(loader, "CREATE TABLE payments (id bigserial PRIMARY KEY); CREATE TABLE statements (id bigint PRIMARY KEY, memo bytea)")
    execute_sql(listener, "LISTEN payments")
    memo = " || ".join(f"sha512((g || '{index}')::bytea)" for index in range(10))
    execute_sql(loader, f"BEGIN; INSERT INTO statements SELECT g, {memo} FROM generate_series(1, 300000) g")
    if "--control" not in sys.argv:
        execute_sql(loader, "NOTIFY imports")
    threads = [threading.Thread(target=run_notifier, args=(group.connect(),)) for _ in range(4)] + [threading.Thread(target=run_listener, args=(listener,))]
    for thread in threads:
        thread.start()
    start_time = time.monotonic()
    result = try_sql(loader, "COMMIT")
    print(f"COMMIT returned {result} after {time.monotonic() - start_time:.1f} s")
    stop_event.set()
    for thread in threads:
        thread.join()
    print(f"small transactions: {dict(results)}; longest delay of a notification: {max(delays):.2f} s")
    check_equal("errors of small transactions", sorted(results.keys() - {"committed"}), [])
    check_equal("number of received notifications", len(delays) - 1, results["committed"])
    check_equal("the listener is disconnected", bool(listener.closed), False)
    check_equal(f"each notification arrives within {DELAY_LIMIT_SECONDS} s", max(delays) < DELAY_LIMIT_SECONDS, True)
exit_with_result()
