# flags: open
"""A GRANT by a role that has the privilege but does not own the table gives 42501. PostgreSQL only warns. --control makes it the owner."""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

with open_group(17100, 1) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE accounts (id int); CREATE ROLE teller; GRANT SELECT ON accounts TO teller")
    if "--control" in sys.argv:
        execute_sql(connection, "ALTER TABLE accounts OWNER TO teller")
    execute_sql(connection, "SET ROLE teller")
    check_equal("result of GRANT", try_sql(connection, "GRANT SELECT ON accounts TO PUBLIC"), -1)
exit_with_result()
