# flags: long 0.3.0
"""At format version 2, the current release stores definitions that release 0.2.0 cannot execute.

Trigger: before `upgrade finalize`, a default with a cast to an array of a domain, or a view with
tallydb_row_id, and then a return to 0.2.0. Insertions and reads then fail. Expected: 55000 for the DDL, or
the same result in both releases. Cause: no DDL calls RequireGroupFormat with GroupFormat::kVersion3.
--control restarts the current release instead.
The script uses release 0.3.0, the oldest to which this one can return.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group, restart_nodes

PREVIOUS_EXECUTABLE = os.environ["TALLYDB_0_3_0"]
STATEMENTS_BY_DEFINITION = {
    "ALTER TABLE wallets ALTER currencies SET DEFAULT string_to_array('EUR,USD', ',')::currency[]":
        "INSERT INTO wallets DEFAULT VALUES",
    "CREATE VIEW copied_postings AS SELECT tallydb_row_id, amount FROM postings":
        "SELECT amount FROM copied_postings"}

with open_release_group(PREVIOUS_EXECUTABLE, 23000) as group:
    execute_sql(group.connect(), """CREATE DOMAIN currency AS text CHECK (length(VALUE) = 3);
        CREATE TABLE wallets (currencies currency[]); CREATE TABLE postings AS SELECT 1 AS amount""")
    restart_nodes(group, NEW_EXECUTABLE)
    expected_results = {statement: execute_sql(group.connect(), statement)
                        for definition, statement in STATEMENTS_BY_DEFINITION.items()
                        if try_sql(group.connect(), definition) != "55000"}
    restart_nodes(group, NEW_EXECUTABLE if IS_CONTROL else PREVIOUS_EXECUTABLE)
    for statement, expected in expected_results.items():
        check_equal(statement, try_sql(group.connect(), statement), expected)
exit_with_result()
