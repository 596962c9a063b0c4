"""The parameter '{30}' for an array of a domain over interval day is stored as 00:00:00 instead of 30 days.

Trigger: the parameter is untyped and is a field of a ROW constructor. Cause: CoerceRecord
(src/sql/analyzer/user_type_coercion.cc) keeps the modifier for the input only if the type is a scalar
interval. --control sends '{30 days}'. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database

IS_CONTROL = "--control" in sys.argv

with open_database(28420) as connect:
    connection = connect()
    execute_sql(connection, """
        BEGIN;
        CREATE DOMAIN period AS interval day;
        CREATE TYPE terms AS (periods period[]);
        CREATE TABLE contracts (terms terms);
        PREPARE add_terms AS INSERT INTO contracts VALUES (ROW($1)) RETURNING (terms).periods[1]::text""")
    rows = execute_sql(connection, "EXECUTE add_terms(%s)", ["{30 days}" if IS_CONTROL else "{30}"])
    check_equal("stored period", rows, [("30 days",)])
exit_with_result()
