# flags: open
"""A subscriber's table is partitioned by a local column that has a default. The subscription stores the first row of each copy
worker or stream in the default partition, although its value belongs to another one, and routes each later row by the value of its
predecessor. A query with that value omits the rows, and the primary key admits duplicates of them. `verify` passes.

Promise: S155 (the subscription copies and applies the rows), S10 (primary keys), S53 and S54 (partitioning).
Cause: TableApplier::CompiledTable::WriteNewRow (src/sql/session/apply/table_applier.cc) calls RouteRow before
ApplyTarget::InsertRow evaluates the defaults, ParseRow does not clear the local columns, and nothing checks the bound afterwards.
--control lets the source send the partition column.
"""
from leads_support import IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, wait_for_apply

REGION_COLUMN = ", region text NOT NULL DEFAULT 'eu'"

with open_group() as source, open_group() as target:
    source.execute_sql(f"CREATE TABLE payments (id int PRIMARY KEY, amount int{REGION_COLUMN if IS_CONTROL else ''}); "
                       "INSERT INTO payments VALUES (1, 10), (2, 20), (3, 30); CREATE PUBLICATION wallets FOR ALL TABLES")
    target.execute_sql(f"CREATE TABLE payments (id int, amount int{REGION_COLUMN}, PRIMARY KEY (id, region)) PARTITION BY LIST (region); "
                       "CREATE TABLE payments_eu PARTITION OF payments FOR VALUES IN ('eu'); "
                       "CREATE TABLE payments_other PARTITION OF payments DEFAULT")
    create_subscription(target, source)
    source.execute_sql("INSERT INTO payments VALUES (4, 40), (5, 50)")
    state, error_message = wait_for_apply(target, source)
    print(f"{state=} {error_message=}")
    ids = target.execute_sql("SELECT id FROM payments ORDER BY id")
    if state != "failed":
        check_equal("ids of all rows", ids, [(1,), (2,), (3,), (4,), (5,)])
    check_equal("ids with region = 'eu'", target.execute_sql("SELECT id FROM payments WHERE region = 'eu' ORDER BY id"), ids)
    check_equal("rows of the default partition", target.execute_sql("SELECT id, region FROM payments_other"), [])
    check_equal("inserted duplicates of the primary key",
                target.execute_sql("INSERT INTO payments SELECT id, 0 FROM payments ON CONFLICT DO NOTHING"), 0)
exit_with_result()
