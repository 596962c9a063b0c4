# flags: long
"""If the source group's primary hangs during an initial copy, the subscription never follows the failover. It stays `copying`,
without an error or progress, although the source has a new primary within a second. While streaming, it reconnects after 10 s.

Promise: S155, S157 (a subscription copies the rows also after a failover of either side; a copy resumes after an interruption).
Cause: SourceServer::TakeSnapshot (src/sql/subscription/source_server.cc) gives the copy's connections a timeout of 20 days, and
TCP keepalive does not detect a hung process. StreamReceiver does detect the failure, but CopyRound::RunWorkers
(src/sql/session/apply/initial_copy.cc) waits for its threads without reading that error. --control uses SIGKILL for SIGSTOP.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, wait_until

SCHEMA = "CREATE TABLE transfers (id int PRIMARY KEY, memo text)"

with open_group(3) as source, open_group() as target:
    source.execute_sql(f"{SCHEMA}; INSERT INTO transfers SELECT generate_series(1, 300000), repeat('x', 200); "
                       "CREATE PUBLICATION wallets FOR ALL TABLES")
    target.execute_sql(SCHEMA)
    primary = source.server.wait_for_primary()
    target.execute_sql(f"CREATE SUBSCRIPTION wallets CONNECTION '{source.connection_string} connect_timeout=2' "
                       "PUBLICATION wallets WITH (copy_workers = 1)")
    assert wait_until(lambda: target.execute_sql("SELECT FROM transfers LIMIT 1"))
    primary.kill() if IS_CONTROL else primary.pause()
    source.server.wait_for_primary([primary])
    wait_until(lambda: target.execute_sql("SELECT FROM tallydb_subscriptions WHERE state = 'streaming'"), 50)
    check_equal("state, error and row count 50 s after the failover", target.execute_sql(
        "SELECT state, error_message, (SELECT count(*) FROM transfers) FROM tallydb_subscriptions"), [("streaming", None, 300000)])
exit_with_result()
