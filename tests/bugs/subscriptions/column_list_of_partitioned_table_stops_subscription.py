"""PostgreSQL 15 or 18 publishes a partitioned table with a primary key through its root, with a column list. A column was dropped before the
partition was created. The first UPDATE disables the subscription with the false message that the partition's replica identity lacks columns.
Neither ENABLE nor a new subscription helps. Release 0.4.0 and a PostgreSQL subscriber apply the update.

Promise: S155 (the subscription applies whole transactions); the manual stops it only if a partition's identity lacks columns of the root's.
Cause: PostgreSQL describes the partition with the attribute numbers of the root's column list, so that Relation message omits key columns.
PgoutputApplier::RecordPartitionIdentity (src/sql/session/apply/stream_applier.cc) takes each omitted column for one outside the identity.
--control creates the partition before the column is dropped.
"""
from reports_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, get_connection_string, open_group, open_postgresql,
                             wait_until)

STATEMENTS = ["ALTER TABLE payments DROP legacy_id", "CREATE TABLE payments_1 PARTITION OF payments DEFAULT"]


def wait_for_apply():
    [(lsn,)] = execute_sql(source, "SELECT pg_current_wal_flush_lsn()::text")
    return wait_until(lambda: execute_sql(target, f"""SELECT state, error_message FROM tallydb_subscriptions
                                                      WHERE state = 'failed' OR state = 'streaming' AND applied_lsn >= '{lsn}'"""))


with open_postgresql() as source, open_group() as target:
    execute_sql(source, "CREATE TABLE payments (legacy_id int, id int, region int, amount int, card text, PRIMARY KEY (id, region)) PARTITION BY LIST (region)")
    execute_sql(source, ";".join(reversed(STATEMENTS) if IS_CONTROL else STATEMENTS))
    execute_sql(source, """INSERT INTO payments VALUES (1, 1, 10, '4111');
                           CREATE PUBLICATION p FOR TABLE payments (id, region, amount) WITH (publish_via_partition_root)""")
    execute_sql(target, "CREATE TABLE payments (id int, region int, amount int, PRIMARY KEY (id, region))")
    execute_sql(target, f"CREATE SUBSCRIPTION s CONNECTION '{get_connection_string(source)}' PUBLICATION p")
    assert wait_for_apply() == [("streaming", None)]
    execute_sql(source, "UPDATE payments SET amount = 20")
    check_equal("state", wait_for_apply(), [("streaming", None)])
    execute_sql(target, "ALTER SUBSCRIPTION s ENABLE")
    check_equal("state after ENABLE", wait_for_apply(), [("streaming", None)])
    check_equal("rows", execute_sql(target, "TABLE payments"), [(1, 1, 20)])
exit_with_result()
