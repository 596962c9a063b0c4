# flags: long 0.2.0
"""A view of 0.2.0 that casts a grouped NULLIF(date, timestamp) fails with 42803.

Cause: an enclosing cast selected the type of a stored NULLIF. A new view that an earlier release would misread needs finalization.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

PREVIOUS_EXECUTABLE = os.environ["TALLYDB_0_2_0"]
NEW_VIEW = "CREATE VIEW unpaid AS SELECT nullif(sent_at, paid_at) AS sent_at FROM invoices"
# The value of sent_at does not exist in this time zone.
NEW_VIEW_QUERY = "SET TimeZone = 'America/New_York'; SELECT sent_at::text FROM unpaid"

with open_release_group(PREVIOUS_EXECUTABLE, 23000) as group:
    execute_sql(group.connect(), """CREATE TABLE invoices (due_date date, sent_at timestamp, paid_at timestamptz);
        INSERT INTO invoices VALUES ('2020-02-01', '2020-03-08 02:30', '2020-01-01');
        CREATE VIEW deadlines AS SELECT nullif(due_date, sent_at)::date FROM invoices GROUP BY nullif(due_date, sent_at)""")
    expected_rows = execute_sql(group.connect(), "TABLE deadlines")
    restart_nodes(group, NEW_EXECUTABLE)
    check_equal("old view", try_sql(group.connect(), "TABLE deadlines"), expected_rows)
    check_equal("new view before finalization", try_sql(group.connect(), NEW_VIEW), "55000")
    finalize_upgrade(group)
    check_equal("old view after finalization", try_sql(group.connect(), "TABLE deadlines"), expected_rows)
    execute_sql(group.connect(), NEW_VIEW)
    check_equal("new view", try_sql(group.connect(), NEW_VIEW_QUERY), [("2020-03-08 02:30:00",)])
exit_with_result()
