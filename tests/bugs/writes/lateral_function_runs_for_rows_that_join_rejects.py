"""A lateral function posts every payment of the table, although the join selects two.

Trigger: the selecting item is written after the function and is no plain table: a locked batch in WITH,
a view, unnest or VALUES. Cause: LateralOrder (src/sql/planner/lateral_order.cc) lets only a unique lookup of
a table move before the function. Release 0.2.0 passes.
--control writes the selecting item first. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database

IS_CONTROL = "--control" in sys.argv

with open_database(28260) as connect:
    connection = connect()
    execute_sql(connection, """
        CREATE TABLE payments (id int PRIMARY KEY);
        CREATE TABLE approvals (id int PRIMARY KEY);
        CREATE VIEW approved_payments AS SELECT id FROM approvals;
        CREATE TABLE entries (id int);
        INSERT INTO payments SELECT generate_series(1, 50);
        INSERT INTO approvals VALUES (49), (50);
        CREATE FUNCTION create_entry(int) RETURNS int LANGUAGE sql
            AS 'INSERT INTO entries VALUES ($1) RETURNING id';
        ANALYZE payments, approvals""")
    for selection in ["batch", "approved_payments", "unnest(ARRAY[1, 2])", "(VALUES (1), (2))"]:
        items = ["LATERAL create_entry(p.id)", f"{selection} selected (id)"]
        execute_sql(connection, f"""
            WITH batch AS (SELECT id FROM payments ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED)
            SELECT * FROM payments p, {', '.join(reversed(items) if IS_CONTROL else items)}
            WHERE selected.id = p.id""")
        check_equal(f"entry count with {selection}", execute_sql(connection, "DELETE FROM entries"), 2)
    execute_sql(connection, "DROP TABLE payments, approvals, entries CASCADE; DROP FUNCTION create_entry")
exit_with_result()
