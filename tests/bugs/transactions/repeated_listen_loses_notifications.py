"""A transaction that runs UNLISTEN and then LISTEN on one channel loses the notifications that others commit meanwhile.

Both commands take effect at COMMIT, so the session listens throughout. PostgreSQL delivers the notification.

Cause: SessionNotifications::ApplyChannelChanges (src/sql/session/session_notifications.cc) applies the commands one at a time, and
NotificationHub::RemoveChannel discards the listener's queue position when its last channel is removed.

--control omits UNLISTEN. --postgresql runs the schedule on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result, wait_until
from constraints_support import IS_CONTROL, open_server

with open_server(node_count=1, settings=["memory_budget_mb=128"]) as server:
    for statement in ("UNLISTEN jobs", "UNLISTEN *"):
        listener, notifier = server.connect(), server.connect()
        execute_sql(listener, "LISTEN jobs")
        execute_sql(listener, "BEGIN")
        execute_sql(notifier, "NOTIFY jobs, 'first'")
        if not IS_CONTROL:
            execute_sql(listener, statement)
        execute_sql(listener, "LISTEN jobs")
        execute_sql(listener, "COMMIT")
        execute_sql(notifier, "NOTIFY jobs, 'second'")
        assert wait_until(lambda: execute_sql(listener, "SELECT 1") and any(item.payload == "second" for item in listener.notifies))
        check_equal(f"payloads after {statement}", [item.payload for item in listener.notifies], ["first", "second"])
        listener.close()
exit_with_result()
