"""A DELETE removes 20 rows although its locking subquery has LIMIT 3.

Trigger: the uncorrelated subquery is in the recursive term of a WITH query. Cause: RepeatInEachIteration
(src/sql/analyzer/from_analyzer.cc) treats row locks as a volatile call, and each new run skips the rows that
the statement has deleted. Release 0.2.0 passes.
--control omits FOR UPDATE. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database

IS_CONTROL = "--control" in sys.argv

with open_database(28300) as connect:
    connection = connect()
    execute_sql(connection, """
        CREATE TABLE jobs (id int PRIMARY KEY, parent_id int);
        INSERT INTO jobs SELECT n, n - 1 FROM generate_series(1, 20) n""")
    check_equal("deleted row count", execute_sql(connection, f"""
        WITH RECURSIVE chain (id) AS (
            SELECT 0 UNION ALL
            SELECT batch.id FROM chain
            JOIN (SELECT * FROM jobs ORDER BY id LIMIT 3 {'' if IS_CONTROL else 'FOR UPDATE'}) batch
                ON batch.parent_id = chain.id)
        DELETE FROM jobs USING chain WHERE jobs.id = chain.id"""), 3)
    execute_sql(connection, "DROP TABLE jobs")
exit_with_result()
