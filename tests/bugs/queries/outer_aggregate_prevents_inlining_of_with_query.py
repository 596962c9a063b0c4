"""A valid query fails with 22P02 for a row that its condition excludes.

Trigger: the only reference to a WITH query is in a subquery with an aggregate of the enclosing query.
Cause: AnalyzeAfterOuterAggregates (src/sql/analyzer/operator_analyzer.cc) analyzes the subquery twice, so the
WITH query has two references and is materialized. Release 0.2.0 passes.
--control moves the aggregate out of the subquery. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

IS_CONTROL = "--control" in sys.argv

with open_database(28340) as connect:
    connection = connect()
    execute_sql(connection, """
        CREATE TABLE options (name, value) AS VALUES ('rate', '2'), ('currency', 'USD');
        CREATE TABLE postings (amount) AS VALUES (10), (20)""")
    product = "sum(amount) * (SELECT number" if IS_CONTROL else "(SELECT sum(amount) * number"
    check_equal("total", try_sql(connection, f"""
        WITH numbers AS (SELECT name, value::int AS number FROM options)
        SELECT {product} FROM numbers WHERE name = 'rate') FROM postings"""), [(60,)])
    execute_sql(connection, "DROP TABLE options, postings")
exit_with_result()
