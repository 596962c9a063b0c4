# flags: open
"""A subscription commits a duplicate in a DEFERRABLE UNIQUE constraint, and stays `streaming`. The table then violates its
constraint, and an unrelated UPDATE of the key of either row fails with 23505.

Promise: S158 (a duplicate key disables the subscription); S159 lists only foreign keys as unchecked.
Cause: TableWriter (src/sql/executor/writes/table_writer.cc) queues the check of a deferrable index only if the plan has a
modification. The InternalStatement of ApplyTarget (src/sql/session/apply/table_applier.cc) has none, and nothing else
validates the key. --control omits DEFERRABLE.
"""
from migration_support import IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, wait_for_apply

SCHEMA = f"CREATE TABLE transfers (id int PRIMARY KEY, idempotency_key text UNIQUE {'' if IS_CONTROL else 'DEFERRABLE'})"

with open_group() as source, open_group() as target:
    source.execute_sql(f"{SCHEMA}; CREATE PUBLICATION wallets FOR ALL TABLES")
    target.execute_sql(SCHEMA)
    assert create_subscription(target, source) == "streaming"
    target.execute_sql("INSERT INTO transfers VALUES (1, 'order-7')")
    source.execute_sql("INSERT INTO transfers VALUES (2, 'order-7')")
    print("state and error:", wait_for_apply(target, source))
    check_equal("rows with the unique key", target.execute_sql("SELECT count(*) FROM transfers"), [(1,)])
exit_with_result()
