# flags: long
"""PostgreSQL publishes a partitioned table through its root, with REPLICA IDENTITY USING INDEX. The operator replaces that index by one
with a further column, on both sides. The next UPDATE disables the subscription with 55000, although its identity is sufficient.

Promise: a subscription applies every transaction (S155).
Cause: PgoutputApplier (src/sql/session/apply/stream_applier.cc) keeps the excluded columns of each partition until that partition's next
change, so the outdated entry of another partition removes the new column from the identity. --control omits the replacement.
"""
from migration_support import IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql, wait_for_apply


def create_identity_index(side, name, columns):
    side.execute_sql(f"CREATE UNIQUE INDEX wallets_{name} ON ONLY wallets ({columns}); ")
    for table in ("wallets_1", "wallets_2"):
        side.execute_sql(f"""CREATE UNIQUE INDEX {table}_{name} ON {table} ({columns});
            ALTER INDEX wallets_{name} ATTACH PARTITION {table}_{name}; ALTER TABLE {table} REPLICA IDENTITY USING INDEX {table}_{name}""")
    side.execute_sql(f"ALTER TABLE wallets REPLICA IDENTITY USING INDEX wallets_{name}")


with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("""CREATE TABLE wallets (id int NOT NULL, region int NOT NULL, version int NOT NULL, balance int) PARTITION BY LIST (region);
            CREATE TABLE wallets_1 PARTITION OF wallets FOR VALUES IN (1); CREATE TABLE wallets_2 PARTITION OF wallets FOR VALUES IN (2)""")
        create_identity_index(side, "old_key", "id, region")
    source.execute_sql("CREATE PUBLICATION wallets FOR TABLE wallets WITH (publish_via_partition_root)")
    assert create_subscription(target, source) == "streaming"
    source.execute_sql("INSERT INTO wallets VALUES (1, 1, 1, 10), (1, 2, 1, 20)")
    assert wait_for_apply(target, source)[0] == "streaming"
    for side in () if IS_CONTROL else (target, source):
        create_identity_index(side, "new_key", "id, region, version")
        side.execute_sql("DROP INDEX wallets_old_key")
    source.execute_sql("UPDATE wallets SET balance = balance + 1")
    check_equal("state and error of the subscription", wait_for_apply(target, source), ("streaming", None))
exit_with_result()
