# flags: open long 0.3.0
"""At format version 3, a view or default can use a function or system view that release 0.3.0 lacks.

Trigger: such DDL before `upgrade finalize`, and then a return to 0.3.0. Reads and insertions then fail.
Expected: 55000 for the DDL, or the same result in both releases. Cause: DDL checks the group format only for
columns and type names. --control restarts the current release instead.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group, restart_nodes

PREVIOUS_EXECUTABLE = os.environ["TALLYDB_0_3_0"]
STATEMENTS_BY_DEFINITION = {
    "ALTER TABLE postings ALTER port SET DEFAULT inet_server_port()": "INSERT INTO postings DEFAULT VALUES",
    "CREATE VIEW amounts AS SELECT to_number('-1,234.5', 'S9,999.9')::text": "TABLE amounts",
    "CREATE VIEW databases AS SELECT count(*) > 0 FROM pg_stat_database": "TABLE databases"}

with open_release_group(PREVIOUS_EXECUTABLE, 23000) as group:
    execute_sql(group.connect(), "CREATE TABLE postings (port int)")
    restart_nodes(group, NEW_EXECUTABLE)
    expected_results = {statement: execute_sql(group.connect(), statement)
                        for definition, statement in STATEMENTS_BY_DEFINITION.items()
                        if try_sql(group.connect(), definition) != "55000"}
    restart_nodes(group, NEW_EXECUTABLE if IS_CONTROL else PREVIOUS_EXECUTABLE)
    for statement, expected in expected_results.items():
        check_equal(statement, try_sql(group.connect(), statement), expected)
exit_with_result()
