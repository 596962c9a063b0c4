# flags: long 0.2.0
"""ATTACH PARTITION fails with 42804 if release 0.2.0 stored a CHECK of the parent with a trigram operator.

Cause: BindOperator (src/sql/deparser/stored_expression.cc) now stores OPERATOR(public.%), and the constraints are
compared as text. --control creates the parent with the current release.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group, restart_nodes

COLUMNS = "(id int, payee text CONSTRAINT is_allowed CHECK (NOT payee % 'blocked'))"
with open_release_group(NEW_EXECUTABLE if IS_CONTROL else os.environ["TALLYDB_0_2_0"], 25000) as group:
    execute_sql(group.connect(),
                f"CREATE EXTENSION pg_trgm; CREATE TABLE payments {COLUMNS} PARTITION BY LIST (id)")
    restart_nodes(group, NEW_EXECUTABLE)
    connection = group.connect()
    execute_sql(connection, f"CREATE TABLE imported {COLUMNS}")
    check_equal("ATTACH", try_sql(connection, "ALTER TABLE payments ATTACH PARTITION imported DEFAULT"), -1)
exit_with_result()
