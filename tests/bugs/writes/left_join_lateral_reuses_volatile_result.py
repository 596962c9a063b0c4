"""Six invoices get two distinct numbers from a volatile function in LEFT JOIN LATERAL.

Trigger: the left side is a join, and the lateral item reads only one of its tables.
Cause: FlattenAroundSideEffects (src/sql/planner/join_planner.cc) divides the left join without keeping its
dependency on the whole left side, so PlanStoredSteps repeats one result. Release 0.2.0 passes.
--control passes a column of each table. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database

ARGUMENT = "c.id + 0 * p.id" if "--control" in sys.argv else "c.id"

with open_database(28440) as connect:
    connection = connect()
    execute_sql(connection, """
        CREATE TABLE customers (id int PRIMARY KEY);
        CREATE TABLE periods (id int PRIMARY KEY);
        CREATE TABLE invoices (customer_id int, period_id int, number text);
        CREATE SEQUENCE invoice_numbers;
        INSERT INTO customers VALUES (1), (2);
        INSERT INTO periods VALUES (1), (2), (3);
        CREATE FUNCTION allocate_number(int) RETURNS text LANGUAGE plpgsql
            AS $$BEGIN RETURN $1 || '-' || nextval('invoice_numbers'); END$$""")
    for left_side in ["customers c CROSS JOIN periods p", "periods p CROSS JOIN customers c"]:
        execute_sql(connection, f"""
            DELETE FROM invoices;
            INSERT INTO invoices SELECT c.id, p.id, number
            FROM {left_side} LEFT JOIN LATERAL allocate_number({ARGUMENT}) number ON true""")
        check_equal(f"row count and distinct number count for {left_side}",
                    execute_sql(connection, "SELECT count(*), count(DISTINCT number) FROM invoices"),
                    [(6, 6)])
    execute_sql(connection, """
        DROP TABLE customers, periods, invoices;
        DROP FUNCTION allocate_number;
        DROP SEQUENCE invoice_numbers""")
exit_with_result()
