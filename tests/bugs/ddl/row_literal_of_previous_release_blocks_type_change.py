# flags: open long 0.2.0
"""ALTER COLUMN TYPE fails with 42P17 if release 0.2.0 stored a predicate with a non-ISO date in ROW().

Cause: the type change checks the stored predicate as a new definition, which CoerceLiteral
(src/sql/analyzer/statement_builder.cc) refuses. --control does not upgrade.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group, restart_nodes

with open_release_group(os.environ["TALLYDB_0_2_0"], 25000) as group:
    execute_sql(group.connect(), """
        CREATE TYPE terms AS (start_date date, day_count int); CREATE TABLE loans (id int, terms terms);
        CREATE INDEX ON loans (id) WHERE terms = ROW('01/02/2020', 30)::terms""")
    if not IS_CONTROL:
        restart_nodes(group, NEW_EXECUTABLE)
    check_equal("ALTER TYPE", try_sql(group.connect(), "ALTER TABLE loans ALTER id TYPE bigint"), -1)
exit_with_result()
