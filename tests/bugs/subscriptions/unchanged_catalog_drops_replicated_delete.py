"""A subscription copies a partitioned table, and the source deletes a row that is already copied. While the
subscriber applies that DELETE, it commits DDL that changes no definition, here a repeated GRANT on another
table. The DELETE is silently skipped: the row stays on the subscriber, whose state becomes `streaming`
without an error.

Promise (docs/logical-replication.md): the primary copies the rows, and then applies whole transactions once
and in order.
Cause: such DDL gives a new TransactionCatalog::GetCommitted() with the same contents, for which Get() returns
the same pointer. ApplySession::LockTable of the partition then returns false, and LockOldRow returns null,
but CompiledTable::IsCurrent is still true. WriteChange takes that for an absent row, which
ApplyMode::kPartial ignores. The LOCK TABLE only makes the race deterministic, and the missing partition only
interrupts the copy. --control omits the repeated GRANT.
"""
from migration_support import (IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql,
                               wait_for_apply, wait_until)

SCHEMA = """CREATE TABLE holds (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE rates (id int PRIMARY KEY);
    CREATE TABLE old_holds PARTITION OF holds FOR VALUES FROM (1) TO (10001)"""
LAST_PARTITION = "CREATE TABLE new_holds PARTITION OF holds DEFAULT"
GRANT = "GRANT SELECT ON rates TO postgres"
STATE_QUERY = "SELECT state FROM tallydb_subscriptions"

with open_postgresql(15) as source, open_group() as target:
    source.execute_sql(f"""{SCHEMA}; {LAST_PARTITION}; INSERT INTO holds SELECT generate_series(1, 10010);
        CREATE PUBLICATION wallets FOR TABLE holds WITH (publish_via_partition_root)""")
    target.execute_sql(f"{SCHEMA}; {GRANT}")
    connection_string = source.connection_string.replace("'", "''")
    target.execute_sql(f"CREATE SUBSCRIPTION wallets CONNECTION '{connection_string}' PUBLICATION wallets "
                       "WITH (copy_workers = 1)")
    assert wait_until(lambda: target.execute_sql(STATE_QUERY) == [("failed",)]), "the copy has not stopped"
    assert target.execute_sql("SELECT id FROM holds WHERE id = 7"), "the first range has not been copied"
    target.execute_sql(LAST_PARTITION)
    source.execute_sql("DELETE FROM holds WHERE id = 7")
    with target.connect() as connection:
        connection.execute(f"BEGIN; LOCK TABLE old_holds; {'' if IS_CONTROL else GRANT}")
        target.execute_sql("ALTER SUBSCRIPTION wallets ENABLE")
        assert wait_until(lambda: target.execute_sql("SELECT 1 FROM pg_locks WHERE NOT granted")), \
            "the applier does not wait for old_holds"
        connection.execute("COMMIT")
    wait_until(lambda: target.execute_sql(STATE_QUERY)[0][0] in ("streaming", "failed"))
    check_equal("state", wait_for_apply(target, source), ("streaming", None))
    check_equal("deleted row on the subscriber", target.execute_sql("SELECT id FROM holds WHERE id = 7"), [])
    check_equal("row count", target.execute_sql("SELECT count(*) FROM holds"),
                source.execute_sql("SELECT count(*) FROM holds"))
exit_with_result()
