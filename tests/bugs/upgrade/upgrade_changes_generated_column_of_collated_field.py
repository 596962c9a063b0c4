# flags: long 0.4.0
"""A restart with this release changes a stored generated column and a CHECK that read a field with COLLATE "C", before the finalization.

Promise: docs/upgrading.md (existing definitions keep their results; 7469380d keeps those of functions and indexes).
Cause: only AnalyzeIndexExpressions and old routines turn field collations off. Other stored expressions of 0.4.0 get the new rules.
--control restarts with release 0.4.0.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group, restart_nodes

with open_release_group(os.environ["TALLYDB_0_4_0"], 23000) as group:
    execute_sql(group.connect(), """CREATE TYPE person AS (name text COLLATE "C");
        CREATE TABLE holders (person person, login text GENERATED ALWAYS AS (lower((person).name)) STORED UNIQUE);
        CREATE TABLE accounts (person person, login text, balance int, CHECK (login = lower((person).name)));
        INSERT INTO holders VALUES (ROW('Émile')); INSERT INTO accounts VALUES (ROW('Émile'), 'émile', 0)""")
    restart_nodes(group, os.environ["TALLYDB_0_4_0"] if IS_CONTROL else NEW_EXECUTABLE)
    check_equal("identical row", try_sql(group.connect(), "INSERT INTO holders VALUES (ROW('Émile'))"), "23505")
    check_equal("update of another column", try_sql(group.connect(), "UPDATE accounts SET balance = 1"), 1)
exit_with_result()
