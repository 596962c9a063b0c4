# flags: long 0.2.0
"""A view of 0.2.0 fails with 0A000 if its grouping sets have a whole row, a field of one, or a USING column and its definition.

Cause: src/sql/analyzer/grouping.cc refused these forms.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import NEW_EXECUTABLE, open_release_group, restart_nodes

VIEW_QUERIES = [
    "SELECT (p).id, (p).amount FROM payments p GROUP BY id, ROLLUP (amount)",
    "SELECT (p).* FROM refunds r LEFT JOIN payments p USING (amount) GROUP BY p.id, ROLLUP (p.amount)",
    "SELECT to_json(p) ->> 'id' AS id FROM payments p GROUP BY p.id, ROLLUP (amount)",
    "SELECT p::text FROM payments p GROUP BY ROLLUP (id, amount, currency)",
    "SELECT amount, coalesce(p.amount, r.amount), grouping(amount) FROM payments p FULL JOIN refunds r USING (amount)"
    " GROUP BY GROUPING SETS (amount, coalesce(p.amount, r.amount))",
    "SELECT p.currency FROM payments p LEFT JOIN refunds USING (currency) GROUP BY ROLLUP (currency)",
    "SELECT (SELECT amount) + 1 AS amount FROM payments GROUP BY ROLLUP (((SELECT amount), payments.amount))",
]


def format_view_query(index):
    return f"SELECT v::text FROM report_{index} v ORDER BY 1"


with open_release_group(os.environ["TALLYDB_0_2_0"], 23000) as group:
    connection = group.connect()
    execute_sql(connection, """CREATE TABLE payments (id int PRIMARY KEY, amount int, currency varchar(3));
        CREATE TABLE refunds (amount int, currency varchar(5));
        INSERT INTO payments VALUES (1, 10, 'USD'), (2, 20, 'EUR'); INSERT INTO refunds VALUES (10, 'USD'), (30, 'CHF')""")
    expected_rows = []
    for index, query in enumerate(VIEW_QUERIES):
        execute_sql(connection, f"CREATE VIEW report_{index} AS {query}")
        expected_rows.append(execute_sql(connection, format_view_query(index)))
    restart_nodes(group, NEW_EXECUTABLE)
    for index, query in enumerate(VIEW_QUERIES):
        check_equal(query, try_sql(group.connect(), format_view_query(index)), expected_rows[index])
exit_with_result()
