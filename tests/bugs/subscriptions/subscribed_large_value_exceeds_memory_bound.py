# flags: postgresql18
"""One large value on the source takes the subscriber's primary above its memory bound.

The subscription does refuse the row with 54000, but only after it has buffered the message twice. Under a memory limit at
the bound, the kernel would kill the primary, and then each successor. memory_budget_mb is 24 times max_message_size_mb.

Promise: C66 (private memory stays within 1.25 times memory_budget_mb plus 64 MB).
Cause: client::Connection::FindBufferedMessage (src/client/connection.cc) allocates up to 1 GiB for a message, whatever
max_message_size_mb is, and StreamReceiver::ReceiveMessages (src/sql/session/apply/stream_receiver.cc) copies it. No limit counts either.
A refusal passes. --control writes 4 MB instead of 150 MB.
"""
import time

from access_controls_support import (IS_CONTROL, execute_checked, exit_with_failures, format_connection_string, open_session,
                                     run_group, run_postgresql_18, wait_for_subscription)

BUDGET_MB, VALUE_SIZE_MB = 256, 4 if IS_CONTROL else 150
BOUND_MB = BUDGET_MB * 5 // 4 + 64

with run_postgresql_18() as source, run_group(memory_budget_mb=BUDGET_MB, max_message_size_mb=10) as group:
    publisher, subscriber = open_session(source), open_session(group)
    for session in (publisher, subscriber):
        execute_checked(session, "CREATE TABLE documents (id integer PRIMARY KEY, content bytea)")
    execute_checked(publisher, "CREATE PUBLICATION documents FOR TABLE documents")
    execute_checked(subscriber, f"CREATE SUBSCRIPTION documents CONNECTION '{format_connection_string(source)}' PUBLICATION documents")
    assert wait_for_subscription(subscriber) == ("streaming", None)
    execute_checked(publisher, f"INSERT INTO documents VALUES (1, convert_to(repeat('x', {VALUE_SIZE_MB} << 20), 'UTF8'))")
    peak_mb, deadline = 0, time.monotonic() + 10
    while time.monotonic() < deadline:
        peak_mb = max(peak_mb, group.nodes[0].get_memory_mb("RssAnon"))
        time.sleep(0.005)
    state = execute_checked(subscriber, "SELECT state, error_code FROM tallydb_subscriptions")
    print(f"{peak_mb=} {state=}")
exit_with_failures([f"private memory reached {peak_mb} MB; the bound is {BOUND_MB} MB"] * (peak_mb > BOUND_MB))
