"""UPDATE and DELETE run a lateral item with side effects once for every row of the target table.

Trigger: the target is joined with the lateral item through another table, or only with the item's input.
A DELETE of one payout for each merchant then deletes all. Cause: LateralOrder
(src/sql/planner/lateral_order.cc) forces the target before the item unless one condition reads both.
Release 0.2.0 passes. --control joins the target directly. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database

IS_CONTROL = "--control" in sys.argv

with open_database(28220) as connect:
    connection = connect()
    execute_sql(connection, """
        CREATE TABLE merchants (id int PRIMARY KEY);
        CREATE TABLE payouts (id int PRIMARY KEY, merchant_id int);
        CREATE TABLE approvals (payout_id int PRIMARY KEY);
        CREATE TABLE entries (id int);
        INSERT INTO merchants VALUES (1), (2);
        INSERT INTO payouts SELECT n, 1 + n % 2 FROM generate_series(1, 40) n;
        INSERT INTO approvals SELECT id FROM payouts;
        CREATE FUNCTION create_entry(int) RETURNS int LANGUAGE sql
            AS 'INSERT INTO entries VALUES ($1) RETURNING id';
        ANALYZE merchants, payouts, approvals""")
    target_key = "item.id" if IS_CONTROL else "a.payout_id"
    execute_sql(connection, f"""
        UPDATE payouts SET merchant_id = merchant_id
        FROM merchants m, LATERAL create_entry(m.id) item (id), approvals a
        WHERE a.payout_id = item.id AND payouts.id = {target_key}""")
    check_equal("entry count", execute_sql(connection, "SELECT count(*) FROM entries"), [(2,)])
    check_equal("deleted row count", execute_sql(connection, f"""
        DELETE FROM payouts USING merchants m,
            LATERAL (SELECT id FROM payouts WHERE merchant_id = m.id
                     ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) item, approvals a
        WHERE a.payout_id = item.id AND payouts.id = {target_key}"""), 2)
    execute_sql(connection, "DROP TABLE merchants, payouts, approvals, entries; DROP FUNCTION create_entry")
exit_with_result()
