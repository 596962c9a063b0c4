# flags: long 0.2.0
"""A view of 0.2.0 that reads a computed USING column through primary keys has no dependency on them.

So pg_dump orders it before the keys, and its restore fails. --control replaces the view after the upgrade.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

DEFINITION = "CREATE OR REPLACE VIEW report AS SELECT amount FROM payments p FULL JOIN payments r USING (amount) GROUP BY p.id, r.id"

with open_release_group(os.environ["TALLYDB_0_2_0"], 23000) as group:
    execute_sql(group.connect(), f"CREATE TABLE payments (id int PRIMARY KEY, amount int); {DEFINITION}")
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    connection = group.connect()
    if IS_CONTROL:
        execute_sql(connection, DEFINITION)
    check_equal("removal of the key", try_sql(connection, "ALTER TABLE payments DROP CONSTRAINT payments_pkey"), "2BP01")
exit_with_result()
