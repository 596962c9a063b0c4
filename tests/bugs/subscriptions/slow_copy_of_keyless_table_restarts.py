# flags: long
"""A subscription copies a table without a key from PostgreSQL. For the first 90 s its worker applies 50 rows/s, because a check is expensive for those
rows. It never waits for a lock. PostgreSQL ends the session, the copy starts again, and each attempt fails at the same rows.

Promise: S155; only a copy "whose rows are not read for 60 s" is retried (docs/logical-replication.md).
Cause: TakeSnapshot sets tcp_user_timeout = 60s. A slow reader also keeps the TCP window at zero, until it has consumed the client's buffer and
a part of the socket's. --control sets a longer timeout on the source.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, wait_until

SESSION_QUERY = "SELECT pid FROM pg_stat_progress_copy"
ATTEMPT_COUNT = 2


def has_copy_ended():
    process_ids.update(source.execute_sql(SESSION_QUERY))
    return len(process_ids) > ATTEMPT_COUNT or target.execute_sql("SELECT 1 FROM tallydb_subscriptions WHERE state <> 'copying' AND table_count > 0 "
                                                                  "AND ready_table_count = table_count")


with open_postgresql(15, "-c tcp_user_timeout=1h" * IS_CONTROL) as source, open_group() as target:
    source.execute_sql("""CREATE TABLE events (id int, note text); CREATE PUBLICATION wallets FOR TABLE events;
        INSERT INTO events SELECT generate_series(1, 1000000), repeat('x', 30)""")
    target.execute_sql("""CREATE FUNCTION is_valid(id int) RETURNS boolean LANGUAGE plpgsql AS
            'BEGIN IF id <= 4500 THEN PERFORM pg_sleep(0.02); END IF; RETURN true; END';
        CREATE TABLE events (id int CHECK (is_valid(id)), note text)""")
    connection_string = source.connection_string.replace("'", "''")
    target.execute_sql(f"CREATE SUBSCRIPTION wallets CONNECTION '{connection_string}' PUBLICATION wallets")
    process_ids = set()
    assert wait_until(has_copy_ended, 400), "the copy has neither ended nor restarted"
    print(target.execute_sql("SELECT state, error_message FROM tallydb_subscriptions"))
    check_equal("attempts and copied rows", (len(process_ids), target.execute_sql("SELECT count(*) FROM events")), (1, [(1000000,)]))
exit_with_result()
