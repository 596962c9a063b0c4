# flags: 0.4.0
"""Before `upgrade finalize`, an empty table gets a new owner, whose name its index's function puts into the keys of later rows.

Cause: IndexBinding::original_owner_id needs format 5, so no later write is checked. --control finalizes before OWNER TO.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL
from upgrade_support import NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

with open_release_group(os.environ["TALLYDB_0_4_0"], 25000) as group:
    execute_sql(group.connect(), """CREATE ROLE lender; CREATE ROLE collector; GRANT CREATE ON SCHEMA public TO PUBLIC; SET ROLE lender;
        CREATE FUNCTION make_code(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN current_user || $1; END';
        CREATE TABLE debts (id int); CREATE UNIQUE INDEX ON debts (make_code(id))""")
    restart_nodes(group, NEW_EXECUTABLE)
    if IS_CONTROL:
        finalize_upgrade(group)
    connection = group.connect()
    try_sql(connection, "ALTER TABLE debts OWNER TO collector")
    if try_sql(connection, "INSERT INTO debts VALUES (0)") == "55000":
        execute_sql(connection, "ALTER TABLE debts OWNER TO lender")
    execute_sql(connection, "INSERT INTO debts SELECT generate_series(1, 1000); GRANT SELECT ON debts TO lender; SET ROLE lender")
    check_equal("lookup", try_sql(connection, "SELECT id FROM debts WHERE make_code(id) = 'lender12'"), [(12,)])
exit_with_result()
