# flags: 0.3.0
"""Between the upgrade from 0.3.0 and its finalization, one transaction creates a function index and changes the table's owner. OWNER TO
succeeds, and the unique index accepts a duplicate.

Promise: a unique index accepts no duplicate; until the finalization, OWNER TO of such a table fails (docs/upgrading.md).
Cause: CheckOwnersOfUnboundIndexes skips an index or table that is not committed yet, although the index has keys of the former owner.
--control commits the index before OWNER TO.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group, restart_nodes

with open_release_group(os.environ["TALLYDB_0_3_0"], 25000) as group:
    execute_sql(group.connect(), """CREATE ROLE lender; CREATE ROLE collector; GRANT CREATE ON SCHEMA public TO PUBLIC; SET ROLE lender;
        CREATE FUNCTION make_code(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN current_user || $1; END';
        CREATE TABLE debts AS SELECT 1 AS id""")
    restart_nodes(group, NEW_EXECUTABLE)
    connection = group.connect()
    execute_sql(connection, f"BEGIN; CREATE UNIQUE INDEX ON debts (make_code(id)); {'COMMIT' if IS_CONTROL else ''}")
    result = try_sql(connection, "ALTER TABLE debts OWNER TO collector")
    execute_sql(connection, "COMMIT")
    if result == "55000":
        execute_sql(connection, "CREATE UNIQUE INDEX IF NOT EXISTS debts_make_code_idx ON debts (make_code(id))")
    check_equal("duplicate", try_sql(connection, "INSERT INTO debts VALUES (1)"), "23505")
exit_with_result()
