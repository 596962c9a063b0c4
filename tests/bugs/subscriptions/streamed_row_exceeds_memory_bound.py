# flags: open
"""A PostgreSQL source commits one row of 200 MB. The subscriber, with a budget of 256 MB and the documented max_message_size_mb, takes
about twice its bound of 384 MB of private memory before it refuses the value. A memory limit at that bound would kill each new primary in turn.

Promise: C66 (private memory stays within 1.25 times the budget plus 64 MB).
Cause: StreamReceiver (src/sql/session/apply/stream_receiver.cc) receives a whole message and copies it to its queue, outside the memory
governor. Its size limit is tested only before the message.
--control commits a row of 2 MB.
"""
import time

from leads_support import IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql

BOUND_MB = 256 * 5 // 4 + 64

with open_postgresql() as source, open_group(memory_budget_mb=256, max_message_size_mb=10) as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE documents (id int PRIMARY KEY, body bytea)")
    source.execute_sql("CREATE PUBLICATION wallets FOR ALL TABLES")
    assert create_subscription(target, source) == "streaming"
    source.execute_sql(f"INSERT INTO documents VALUES (1, convert_to(repeat('x', {2 if IS_CONTROL else 200} * 1000000), 'UTF8'))")
    peak_mb, deadline = 0, time.monotonic() + 12
    while time.monotonic() < deadline:
        peak_mb = max(peak_mb, target.server.nodes[0].get_memory_mb("RssAnon"))
        time.sleep(0.01)
    print(target.execute_sql("SELECT state, error_message FROM tallydb_subscriptions"))
    check_equal(f"private memory of {peak_mb} MB is within {BOUND_MB} MB", peak_mb <= BOUND_MB, True)
exit_with_result()
