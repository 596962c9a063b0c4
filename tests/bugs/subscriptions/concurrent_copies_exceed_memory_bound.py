# flags: long
"""A subscriber with a budget of 256 MB enables 40 subscriptions with default options. Each copies one table of 100,000 rows of 200 bytes.
Its private memory exceeds the bound, and no subscription is delayed or refused.

Promise: C66 (private memory stays within 1.25 times the budget plus 64 MB).
Cause, from reading: CopyRound::RunWorkers (src/sql/session/apply/initial_copy.cc) starts copy_workers threads for each subscription, each with
a connection buffer, a session and a batch. Only the task limit bounds their total; the memory governor does not admit them.
--control enables each subscription after the previous one has copied its table.
"""
import contextlib

from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, get_connection_string, open_group, wait_until
from support.postgresql_server import PostgresqlServer

BOUND_MB = 256 * 5 // 4 + 64
SUBSCRIPTION_COUNT = 40
samples_mb = []


def has_streaming_count(expected_count):
    samples_mb.append(target.nodes[0].get_memory_mb("RssAnon"))
    return monitor.execute("SELECT count(*) FROM tallydb_subscriptions WHERE state = 'streaming'").fetchone()[0] >= expected_count


with contextlib.closing(PostgresqlServer()) as source, open_group(memory_budget_mb=256, max_message_size_mb=10) as target:
    source.start("-c wal_level=logical -c max_replication_slots=100 -c max_wal_senders=100 -c max_connections=500")
    for index in range(SUBSCRIPTION_COUNT):
        for server in (source, target):
            execute_sql(server, f"CREATE TABLE t{index} (id int PRIMARY KEY, body text)")
        execute_sql(source, f"""INSERT INTO t{index} SELECT n, repeat('x', 200) FROM generate_series(1, 100000) n;
                                CREATE PUBLICATION p{index} FOR TABLE t{index}""")
    for index in range(SUBSCRIPTION_COUNT):
        execute_sql(target, f"CREATE SUBSCRIPTION s{index} CONNECTION '{get_connection_string(source)}' PUBLICATION p{index} WITH (enabled = false)")
    monitor = target.connect()
    for index in range(SUBSCRIPTION_COUNT):
        monitor.execute(f"ALTER SUBSCRIPTION s{index} ENABLE")
        if IS_CONTROL or index + 1 == SUBSCRIPTION_COUNT:
            wait_until(lambda: has_streaming_count(index + 1), 40)
    print(monitor.execute("SELECT state, error_message, count(*) FROM tallydb_subscriptions GROUP BY 1, 2").fetchall())
    check_equal(f"private memory of {max(samples_mb)} MB is within {BOUND_MB} MB", max(samples_mb) <= BOUND_MB, True)
exit_with_result()
