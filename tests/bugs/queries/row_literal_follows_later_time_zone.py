"""A timestamptz literal in a ROW constructor is read in a time zone that the statement sets later.

Trigger: a simple query whose literals become parameters. Cause: CoerceRecord casts that parameter from text,
and Evaluator::EvaluateCast (src/sql/evaluator/evaluator.cc) keeps the initial settings only for a cast from
the unknown type. --control gives the literal its type. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database

IS_CONTROL = "--control" in sys.argv

with open_database(28500) as connect:
    connection = connect()
    execute_sql(connection, "BEGIN; SET timezone = 'UTC'; CREATE TYPE posting AS (posted_at timestamptz)")
    rows = execute_sql(connection, f"""
        SELECT set_config('timezone', 'Asia/Tokyo', true),
            extract(epoch FROM (ROW({'timestamptz' * IS_CONTROL} '1970-01-01')::posting).posted_at)""")
    check_equal("epoch of the literal", rows[0][1], 0)
exit_with_result()
