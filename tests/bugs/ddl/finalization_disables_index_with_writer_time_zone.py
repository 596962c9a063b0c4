# flags: open long 0.3.0
"""A unique index refuses writes after the finalization if its function depends on a time zone that all writers set.

Cause: the verification calls the function with the settings of the database. Such a function is not really immutable.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from function_definitions import format_function
from upgrade_support import NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

with open_release_group(RELEASE_3_EXECUTABLE, 25000) as group:
    insertion = "SET timezone = 'Asia/Tokyo'; INSERT INTO payouts VALUES ('2020-01-01 20:00Z');"
    execute_sql(group.connect(), format_function("get_day(timestamptz)", "extract(day FROM $1)::int")
                + "CREATE TABLE payouts (due_time timestamptz); CREATE UNIQUE INDEX ON payouts (get_day(due_time));" + insertion)
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    check_equal("duplicate", try_sql(group.connect(), insertion), "23505")
exit_with_result()
