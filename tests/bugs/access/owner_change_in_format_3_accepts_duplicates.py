# flags: 0.3.0
"""Between the upgrade from 0.3.0 and its finalization, OWNER TO changes the keys of a function index, which then accepts a duplicate.

Promise: a unique index accepts no duplicate. partitioning.md states the refusal of OWNER TO only for the upgrade from 0.4.0.
Cause: an index of format 3 has no binding, so PlanRebinding returns before ApplyOwnerChange. --control finalizes before OWNER TO.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

with open_release_group(os.environ["TALLYDB_0_3_0"], 25000) as group:
    execute_sql(group.connect(), """CREATE ROLE lender; CREATE ROLE collector; GRANT CREATE ON SCHEMA public TO PUBLIC; SET ROLE lender;
        CREATE FUNCTION make_code(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN current_user || $1; END';
        CREATE TABLE debts AS SELECT 1 AS id; CREATE UNIQUE INDEX ON debts (make_code(id))""")
    restart_nodes(group, NEW_EXECUTABLE)
    if IS_CONTROL:
        finalize_upgrade(group)
    connection = group.connect()
    try_sql(connection, "ALTER TABLE debts OWNER TO collector")
    check_equal("duplicate", try_sql(connection, "INSERT INTO debts VALUES (1)"), "23505")
exit_with_result()
