# flags: long 0.1.0
"""Before `upgrade finalize`, the new release stores CHECK constraints and defaults that 0.1.0 cannot evaluate. When a 0.1.0 node is the
primary again, each INSERT into such a table fails.

Cause: FindVersion2Name (src/sql/catalog/version1_expressions.cc) checks functions, types and syntax, but not the constant arguments
whose language has grown: regular expressions, their flags and time zones. --control restarts with the new release.
"""
from audit_support import check_equal, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, OLD_EXECUTABLE, open_release_group, restart_nodes

COLUMNS = [r"text DEFAULT 'EUR' CHECK (value ~ '\mEUR\M')", "text DEFAULT regexp_replace('a', 'a', 'b', 'n')",
           "timestamp DEFAULT (now() AT TIME ZONE 'CET-1CEST,M3.5.0,M10.5.0/3')"]

with open_release_group(OLD_EXECUTABLE, 23280) as group:
    restart_nodes(group, NEW_EXECUTABLE)
    connection = group.connect()
    accepted_indexes = [index for index, column in enumerate(COLUMNS)
                        if try_sql(connection, f"CREATE TABLE t{index} (value {column}); INSERT INTO t{index} DEFAULT VALUES") == 1]
    restart_nodes(group, NEW_EXECUTABLE if IS_CONTROL else OLD_EXECUTABLE)
    connection = group.connect()
    for index in accepted_indexes:
        check_equal(f"inserted rows with {COLUMNS[index]}", try_sql(connection, f"INSERT INTO t{index} DEFAULT VALUES"), 1)
exit_with_result()
