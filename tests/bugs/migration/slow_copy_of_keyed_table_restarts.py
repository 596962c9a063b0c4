# flags: long
"""A subscription copies a table with a key from PostgreSQL. Its worker applies the first 4,500 rows at 50 rows/s, and never waits for a lock.
PostgreSQL ends the session before the first batch has committed, so the next attempt starts at the same row.

Promise: S155; "a copy in key ranges resumes" (journal/bugs/slow-copy-of-keyless-table-restarts.md).
Cause: a range keeps tcp_user_timeout = 60s, and a batch commits only after 8,000 writes or 512 KiB. --control sets a longer timeout on the source.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, wait_until

STATE_QUERY = "SELECT state, error_message, ready_table_count FROM tallydb_subscriptions"

with open_postgresql(15, "-c tcp_user_timeout=1h" * IS_CONTROL) as source, open_group() as target:
    source.execute_sql("""CREATE TABLE events (id int PRIMARY KEY, note text); CREATE PUBLICATION wallets FOR TABLE events;
        INSERT INTO events SELECT generate_series(1, 1000000), repeat('x', 30)""")
    target.execute_sql("""CREATE FUNCTION is_valid(id int) RETURNS boolean LANGUAGE plpgsql AS
            'BEGIN IF id <= 4500 THEN PERFORM pg_sleep(0.02); END IF; RETURN true; END';
        CREATE TABLE events (id int PRIMARY KEY CHECK (is_valid(id)), note text)""")
    connection_string = source.connection_string.replace("'", "''")
    target.execute_sql(f"CREATE SUBSCRIPTION wallets CONNECTION '{connection_string}' PUBLICATION wallets")
    wait_until(lambda: target.execute_sql(STATE_QUERY)[0][2] == 1, 150)
    print(target.execute_sql(STATE_QUERY))
    check_equal("rows after 150 s", target.execute_sql("SELECT count(*), min(id) FROM events"), [(1000000, 1)])
exit_with_result()
