# flags: 0.4.0
"""Five lookups of the first rows of a view with a window evaluate its subquery for all 10,000 rows of the account, and reach the timeout.

Promise: docs/plans.md (the run cache avoids quadratic time); release 0.4.0 and PostgreSQL need 0.06 s.
Cause: a reverted change let the run cache store a whole run at the second use of its key, whatever the cost of the outputs' subqueries.
--control gives each lookup another account, and --release runs release 0.4.0.
"""
import os
import sys

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group

with open_release_group(os.environ["TALLYDB_0_4_0"] if "--release" in sys.argv else NEW_EXECUTABLE, 25000) as group:
    connection = group.connect()
    execute_sql(connection, f"""
        CREATE TABLE entries (id int PRIMARY KEY, account int); CREATE INDEX ON entries (account);
        INSERT INTO entries SELECT g, CASE WHEN g % 2 = 0 THEN 0 ELSE g / 20 END FROM generate_series(1, 20000) g;
        CREATE TABLE holds AS SELECT generate_series(1, 10000) AS entry_id;
        CREATE TABLE orders AS SELECT g AS id, {'g - 1' if IS_CONTROL else '0'} AS account FROM generate_series(1, 5) g;
        CREATE VIEW statements AS SELECT account, row_number() OVER (PARTITION BY account ORDER BY id) AS line,
            (SELECT count(*) FROM holds WHERE entry_id < entries.id) AS hold_count FROM entries;
        ANALYZE entries, holds, orders; SET statement_timeout = '2s'""")
    check_equal("five lookups", try_sql(connection, """SELECT count(*) FROM orders o
        WHERE (SELECT hold_count FROM statements s WHERE s.account = o.account AND line >= o.id LIMIT 1) >= 0"""), [(5,)])
exit_with_result()
