"""An expression over a grouped column is NULL, because it matches a key of another grouping set.

Trigger: a comparison of dates and timestamps, IS DISTINCT FROM NULL, or NULLIF beside the equivalent CASE.
Cause: ReplaceGroupKeys (src/sql/analyzer/grouping.cc) skips only nodes with is_synthesized, which the cast of
MakeOperator and these expansions lack. --control omits the other set. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database

IS_CONTROL = "--control" in sys.argv

with open_database(28380) as connect:
    connection = connect()
    for expression, other_key in [("day > timestamp '2024-01-01'", "day::timestamp"),
                                  ("day < now()", "day::timestamptz"),
                                  ("day IS DISTINCT FROM NULL", "day IS NULL"),
                                  ("nullif(id, 2) = 1", "CASE WHEN id = 2 THEN NULL ELSE id END")]:
        check_equal(expression, execute_sql(connection, f"""
            SELECT {expression} FROM (VALUES (1, date '2024-01-05'), (3, date '2024-01-06')) days (id, day)
            GROUP BY GROUPING SETS (({'' if IS_CONTROL else other_key}), (id, day))
            HAVING id = 1"""), [(True,)])
exit_with_result()
