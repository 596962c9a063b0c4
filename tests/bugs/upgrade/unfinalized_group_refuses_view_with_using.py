# flags: open long 0.3.0
"""Between the upgrade from 0.3.0 and its finalization, a view that joins varchar(5) and text with USING fails with 55000.

Cause: SelectUsingConversion marks the definition as one whose casts differ in release 0.3.0, even if it has no grouping.
--control finalizes the upgrade first.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

with open_release_group(RELEASE_3_EXECUTABLE, 23000) as group:
    execute_sql(group.connect(), "CREATE TABLE accounts (code varchar(5)); CREATE TABLE payments (code text)")
    restart_nodes(group, NEW_EXECUTABLE)
    if IS_CONTROL:
        finalize_upgrade(group)
    check_equal("CREATE VIEW", try_sql(group.connect(), "CREATE VIEW codes AS SELECT code FROM accounts JOIN payments USING (code)"), -1)
exit_with_result()
