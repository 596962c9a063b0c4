# flags: long 0.2.0
"""The upgrade from 0.2.0 exchanges the day and the month of a date literal in a stored ROW constructor.

Trigger: the database has DateStyle DMY, so every session of 0.2.0 reads the definitions as they were meant.
The current release stores and returns the other date, and a CHECK rejects the existing row.
Cause: 0.2.0 stored the literal as it was written. StatementBuilder resets `context.styles` for every stored
definition, which is right only for those of 0.1.0. --control uses an ISO date.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group, restart_nodes

TERMS = "ROW('2020-02-01', 30)::terms" if IS_CONTROL else "ROW('01/02/2020', 30)::terms"
STATEMENTS = ["INSERT INTO invoices DEFAULT VALUES RETURNING (terms).start_date::text",
              "SELECT (terms).start_date::text FROM standard_terms",
              "UPDATE contracts SET terms = terms"]

with open_release_group(os.environ["TALLYDB_0_2_0"], 23000) as group:
    execute_sql(group.connect(), "ALTER DATABASE tallydb SET DateStyle = 'ISO, DMY'")
    execute_sql(group.connect(), f"""CREATE TYPE terms AS (start_date date, day_count int);
        CREATE TABLE invoices (terms terms DEFAULT {TERMS});
        CREATE VIEW standard_terms AS SELECT {TERMS} AS terms;
        CREATE TABLE contracts (terms terms CHECK (terms <= {TERMS}));
        INSERT INTO contracts VALUES ({TERMS})""")
    expected_results = [execute_sql(group.connect(), statement) for statement in STATEMENTS]
    restart_nodes(group, NEW_EXECUTABLE)
    for statement, expected in zip(STATEMENTS, expected_results):
        check_equal(statement, try_sql(group.connect(), statement), expected)
exit_with_result()
