"""A PostgreSQL source publishes a partitioned table without a key through its root. The table and all partitions have REPLICA IDENTITY FULL.
Both sides add a column, and the source fills it. The subscription is disabled with the false message that a partition's replica identity
lacks columns, and advises a new copy. If that source transaction has also written the partitions before its ALTER TABLE, ENABLE never helps.
A renamed key column and an extended primary key have the same effect. Release 0.4.0 and PostgreSQL 18 apply the transaction.

Promise: S155 (the subscription applies whole transactions); the manual stops it only if a partition's identity lacks columns of the root's.
Cause: PgoutputApplier::ReplaceApplier (src/sql/session/apply/stream_applier.cc) intersects the new identity of the root with
partition_identities, which still has the old column names of each partition that the source has not described again.
--control has one partition.
"""
from reports_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, get_connection_string, open_group, open_postgresql,
                             read_rows, wait_until)


def wait_for_apply():
    [(lsn,)] = execute_sql(source, "SELECT pg_current_wal_flush_lsn()::text")
    return wait_until(lambda: execute_sql(target, f"""SELECT state, error_message FROM tallydb_subscriptions
                                                      WHERE state = 'failed' OR state = 'streaming' AND applied_lsn >= '{lsn}'"""))


with open_postgresql() as source, open_group() as target:
    for server in (source, target):
        execute_sql(server, """CREATE TABLE events (region int, amount int) PARTITION BY LIST (region); ALTER TABLE events REPLICA IDENTITY FULL;
                               CREATE TABLE events_other PARTITION OF events DEFAULT; ALTER TABLE events_other REPLICA IDENTITY FULL""")
        if not IS_CONTROL:
            execute_sql(server, "CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1); ALTER TABLE events_1 REPLICA IDENTITY FULL")
    execute_sql(source, "CREATE PUBLICATION p FOR TABLE events WITH (publish_via_partition_root)")
    execute_sql(target, f"CREATE SUBSCRIPTION s CONNECTION '{get_connection_string(source)}' PUBLICATION p")
    assert wait_for_apply() == [("streaming", None)]
    for name, earlier_statement in [("fee", ""), ("tax", "UPDATE events SET amount = amount + 1;")]:
        execute_sql(source, "INSERT INTO events VALUES (1, 10), (2, 20)")
        wait_for_apply()
        execute_sql(target, f"ALTER TABLE events ADD {name} int")
        execute_sql(source, f"{earlier_statement} ALTER TABLE events ADD {name} int; UPDATE events SET {name} = 0")
        check_equal(f"state after adding {name}", wait_for_apply(), [("streaming", None)])
        execute_sql(target, "ALTER SUBSCRIPTION s ENABLE")
        check_equal(f"state after adding {name} and ENABLE", wait_for_apply(), [("streaming", None)])
    check_equal("rows", read_rows(target, "events"), read_rows(source, "events"))
exit_with_result()
