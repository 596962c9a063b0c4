# flags: long 0.2.0
"""Views that release 0.2.0 stored keep the unbound names that the current release binds at CREATE VIEW.

Cause: src/sql/deparser/stored_expression.cc binds a repeated subquery, the columns of ROWS FROM and the trigram
operators only in new definitions. --control creates the views with the current release.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

with open_release_group(NEW_EXECUTABLE if IS_CONTROL else os.environ["TALLYDB_0_2_0"], 25000) as group:
    execute_sql(group.connect(), """
        CREATE EXTENSION pg_trgm; CREATE TABLE accounts AS SELECT 1 AS id, 'ann'::text AS name;
        CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE VIEW rates AS SELECT get_rate FROM ROWS FROM (abs(1), get_rate());
        CREATE VIEW matches AS SELECT name % 'ann' AS is_match FROM accounts;
        CREATE VIEW totals AS SELECT (SELECT max(id) FROM accounts) FROM accounts account
            GROUP BY (SELECT max(id) FROM accounts)""")
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    connection = group.connect()
    definition = execute_sql(connection, "SET LOCAL search_path = ''; SELECT pg_get_viewdef('public.totals')")
    check_equal("qualified names in the dumped view", definition[0][0].count("public.accounts"), 3)
    execute_sql(connection, "ALTER FUNCTION get_rate RENAME TO read_rate")
    check_equal("view after the rename", try_sql(connection, "TABLE rates"), [(1,)])
    check_equal("DROP EXTENSION", try_sql(connection, "DROP EXTENSION pg_trgm"), "2BP01")
exit_with_result()
