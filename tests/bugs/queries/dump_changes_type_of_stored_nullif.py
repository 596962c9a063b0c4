# flags: long 0.2.0
"""A view of 0.2.0 keeps NULLIF(date, timestamp) as a timestamp. Its printed text gives a date, as in PostgreSQL."""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

with open_release_group(os.environ["TALLYDB_0_2_0"], 23000) as group:
    execute_sql(group.connect(), """CREATE TABLE invoices (due_date date); INSERT INTO invoices VALUES ('2020-02-01');
        CREATE VIEW deadlines AS SELECT nullif(due_date, timestamp '1970-01-01') AS deadline FROM invoices""")
    expected_rows = try_sql(group.connect(), "SELECT deadline::text FROM deadlines")
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    execute_sql(group.connect(), "DO $$ BEGIN EXECUTE 'CREATE VIEW restored AS ' || pg_get_viewdef('deadlines'); END $$")
    for view, expected in [("deadlines", expected_rows), ("restored", [("2020-02-01",)])]:
        check_equal(view, try_sql(group.connect(), f"SELECT deadline::text FROM {view}"), expected)
exit_with_result()
