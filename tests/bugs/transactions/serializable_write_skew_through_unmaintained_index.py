"""Two serializable transactions commit a write skew if one has read an index that is being dropped.

Trigger: the first transaction reads through the index inside an exception block that catches an error. That
rollback releases its table lock. DROP INDEX CONCURRENTLY or REINDEX CONCURRENTLY then runs while the
transaction is prepared or still open.

Cause: WaitForIndexUsers (src/sql/ddl/concurrent_index.cc) finds serializable readers only among the holders
of the table lock, so DropIndexConcurrently commits is_unmaintained. Writers then add no entry to the key
range in the read set. Only the final drop of the keyspace conflicts with that range; beside a prepared reader
it fails with 40001, and the index stays unmaintained.

--control omits the exception, so the reader keeps its table lock. --postgresql runs on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL, open_server, start_statement

SCHEMA = f"""
    DROP TABLE IF EXISTS refunds, payouts;
    CREATE TABLE refunds (id int PRIMARY KEY, order_id int);
    CREATE INDEX refunds_order ON refunds (order_id);
    CREATE TABLE payouts (order_id int PRIMARY KEY);
    CREATE OR REPLACE FUNCTION has_refund(requested_id int) RETURNS boolean LANGUAGE plpgsql AS $$
    DECLARE
        refund_id int;
    BEGIN
        SELECT id INTO {"" if IS_CONTROL else "STRICT"} refund_id FROM refunds WHERE order_id = requested_id;
        RETURN FOUND;
    EXCEPTION WHEN no_data_found THEN
        RETURN false;
    END $$"""
PAYOUT = "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO payouts SELECT 1 WHERE NOT has_refund(1)"
REFUND = """BEGIN ISOLATION LEVEL SERIALIZABLE;
    INSERT INTO refunds SELECT 10, 1 WHERE NOT EXISTS (SELECT FROM payouts WHERE order_id = 1)"""
SETTLEMENT_COUNT = "SELECT (SELECT count(*) FROM payouts) + (SELECT count(*) FROM refunds)"

with open_server(21000, node_count=1) as connect:
    payer, refunder, migrator, first_writer, second_writer = (connect() for _ in range(5))
    for command in ("DROP INDEX CONCURRENTLY", "REINDEX INDEX CONCURRENTLY"):
        execute_sql(migrator, SCHEMA)
        execute_sql(payer, f"{PAYOUT}; PREPARE TRANSACTION '{command}'")
        migration = start_statement(migrator, f"{command} refunds_order", delay_seconds=1)
        try_sql(refunder, REFUND)
        try_sql(refunder, "COMMIT")
        execute_sql(payer, f"COMMIT PREPARED '{command}'")
        migration.result()
        check_equal(f"{command} beside a prepared reader: settlements of order 1",
                    execute_sql(migrator, SETTLEMENT_COUNT), [(1,)])

    # Two overlapping writers keep the drop in its last wait, during which the index is unmaintained.
    execute_sql(migrator, SCHEMA)
    execute_sql(payer, PAYOUT)
    execute_sql(first_writer, "BEGIN; INSERT INTO refunds VALUES (20, 2)")
    migration = start_statement(migrator, "DROP INDEX CONCURRENTLY refunds_order", delay_seconds=0.5)
    execute_sql(second_writer, "BEGIN; INSERT INTO refunds VALUES (30, 3)")
    start_statement(first_writer, "ROLLBACK", delay_seconds=0.5).result()
    try_sql(refunder, REFUND)
    try_sql(refunder, "COMMIT")
    try_sql(payer, "COMMIT")
    execute_sql(second_writer, "ROLLBACK")
    migration.result()
    check_equal("DROP INDEX CONCURRENTLY beside an open reader: settlements of order 1",
                execute_sql(migrator, SETTLEMENT_COUNT), [(1,)])
exit_with_result()
