# flags: long
"""A subscription applies updates of a partitioned table, while the subscriber repeats a CREATE OR REPLACE
FUNCTION with an unchanged body, as a deployment does. The function is unrelated to the table. The
subscription is disabled with P0002, "lacks the row to update", although the row exists. The documented remedy
for that error, SKIP, would lose the transaction.

Promise (docs/logical-replication.md): a subscription applies whole transactions once and in order, and P0002
means a missing row.
Cause: that of unchanged_catalog_drops_replicated_delete.py, in ApplyMode::kExact. --control gives the
function a new body each time.
"""
import time

from migration_support import (IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group,
                               open_postgresql, wait_for_apply)

SCHEMA = """CREATE TABLE accounts (id int PRIMARY KEY, balance int) PARTITION BY RANGE (id);
    CREATE TABLE all_accounts PARTITION OF accounts DEFAULT"""
DURATION_SECONDS = 15

with open_postgresql(15) as source, open_group() as target:
    source.execute_sql(f"""{SCHEMA}; INSERT INTO accounts SELECT generate_series(1, 20000), 0;
        CREATE PUBLICATION wallets FOR TABLE accounts WITH (publish_via_partition_root)""")
    target.execute_sql(SCHEMA)
    assert create_subscription(target, source) == "streaming"
    deadline, statement_count, state = time.monotonic() + DURATION_SECONDS, 0, "streaming"
    with target.connect() as connection:
        while state != "failed" and time.monotonic() < deadline:
            source.execute_sql("UPDATE accounts SET balance = balance + 1")
            for _ in range(20):
                statement_count += 1
                fee = statement_count if IS_CONTROL else 1
                connection.execute(
                    f"CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT {fee}'")
                time.sleep(0.003)
            state = wait_for_apply(target, source)[0]
    check_equal(f"state after statement_count={statement_count}", wait_for_apply(target, source),
                ("streaming", None))
exit_with_result()
