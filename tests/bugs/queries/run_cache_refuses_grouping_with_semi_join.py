# flags: long
"""A grouped view has EXISTS in its WHERE clause. A correlated lookup computes the view's groups again for each outer row. The run cache
stored them before 224ee6e3.

Promise: a correlated subquery on such a view stores a large partition (Run Cache).
Cause: HasSubqueryAfterFirstRow assumes that a grouping can stream its input, but PlanGroupedRows requests no order with outer slots, so the
WHERE clause is complete before the first row. --control replaces EXISTS with a join.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_database
from transactions_support import IS_CONTROL

with open_database(25000) as connect:
    connection = connect()
    condition = ", states s WHERE s.id = p.state" if IS_CONTROL else "WHERE EXISTS (SELECT FROM states s WHERE s.id = p.state)"
    execute_sql(connection, f"""CREATE TABLE prices (id int PRIMARY KEY, product int, day int, state int); CREATE INDEX ON prices (product);
        INSERT INTO prices SELECT g, g % 20, g / 200, 1 FROM generate_series(1, 100000) g;
        CREATE TABLE states (id int PRIMARY KEY); INSERT INTO states VALUES (1);
        CREATE TABLE orders AS SELECT g AS id, g % 2 AS product FROM generate_series(1, 2000) g; ANALYZE;
        CREATE VIEW totals AS SELECT product, day, count(*) AS row_count FROM prices p {condition} GROUP BY product, day""")
    start_time = time.monotonic()
    execute_sql(connection, "SELECT sum((SELECT max(day) FROM totals t WHERE t.product = o.product AND row_count = o.id % 20)) FROM orders o")
    duration_seconds = time.monotonic() - start_time
    check_equal(f"whether {duration_seconds=:.2f} is below 2", duration_seconds < 2, True)
exit_with_result()
