# flags: long 0.2.0
"""The upgrade from 0.2.0 corrupts an index and a materialized view on NULLIF(date, timestamp).

The index misses its rows and admits a duplicate key. After REFRESH, the view holds dates in a timestamp
column, so conditions select the wrong rows. Cause: AnalyzeNullIf now returns the date, but the index entries
and the column types that 0.2.0 stored are timestamps. --control compares with a date.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

DUE_DATE = f"nullif(due_date, {'date' if IS_CONTROL else 'timestamp'} '1970-01-01')"
STATEMENTS = [
    f"SELECT id FROM invoices WHERE {DUE_DATE} = '2020-02-01'",
    "REFRESH MATERIALIZED VIEW deadlines; SELECT id FROM deadlines WHERE deadline > '2019-01-01'",
    "INSERT INTO invoices VALUES (2, '2020-02-01')"]

with open_release_group(os.environ["TALLYDB_0_2_0"], 23000) as group:
    execute_sql(group.connect(), f"""CREATE TABLE invoices (id int PRIMARY KEY, due_date date);
        CREATE UNIQUE INDEX ON invoices ({DUE_DATE}); INSERT INTO invoices VALUES (1, '2020-02-01');
        CREATE MATERIALIZED VIEW deadlines AS SELECT id, {DUE_DATE} AS deadline FROM invoices""")
    expected_results = [try_sql(group.connect(), statement) for statement in STATEMENTS]
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    for statement, expected in zip(STATEMENTS, expected_results):
        check_equal(statement, try_sql(group.connect(), statement), expected)
exit_with_result()
