# flags: long 0.2.0
"""Definitions of 0.2.0 do not round an operand beside an array of a domain. An upgrade must keep their results.

A new or restored definition has the results of its query. The printed literals are numeric[], which is not rounded.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

PREVIOUS_EXECUTABLE = os.environ["TALLYDB_0_2_0"]
QUERY = "SELECT (fees || '{1.111}' || '{2.222}')::text AS all_fees, coalesce(NULL::amount[], ARRAY[1.234])::text FROM plans"
INSERT = "INSERT INTO plans VALUES ('{7.13}') ON CONFLICT ((fees || '{1.111}')) DO NOTHING RETURNING 1"

with open_release_group(PREVIOUS_EXECUTABLE, 23000) as group:
    execute_sql(group.connect(), """CREATE DOMAIN amount AS numeric(18, 2);
        CREATE TABLE plans (fees amount[] CHECK (fees <> '{7.125}'));
        CREATE UNIQUE INDEX ON plans ((fees || '{1.111}'));
        INSERT INTO plans VALUES ('{7.13}');
        CREATE VIEW old_fees AS """ + QUERY)
    expected_rows = execute_sql(group.connect(), "TABLE old_fees")
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    execute_sql(group.connect(), "DO $$ BEGIN EXECUTE 'CREATE VIEW restored_fees AS ' || pg_get_viewdef('old_fees'); END $$")
    check_equal("old_fees", try_sql(group.connect(), "TABLE old_fees"), expected_rows)
    check_equal("inserted duplicates", try_sql(group.connect(), INSERT), [])
    execute_sql(group.connect(), "CREATE VIEW new_fees AS " + QUERY)
    check_equal("new_fees", try_sql(group.connect(), "TABLE new_fees"), [("{7.13,1.11,2.22}", "{1.23}")])
    check_equal("restored_fees", try_sql(group.connect(), "TABLE restored_fees"), [("{7.13,1.111,2.222}", "{1.23}")])
exit_with_result()
