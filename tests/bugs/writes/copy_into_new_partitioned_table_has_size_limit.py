"""COPY into a partitioned table that its transaction has created or truncated fails with 54000.

Trigger: such a COPY exceeds max_transaction_size_mb, from which limits.md exempts it.

Cause: PlannedBulkInserter::Start (src/sql/executor/index_builds/table_operations.cc) declares private keyspaces only for a
table that is not partitioned, and the partitions that WriteRouter selects never get one.

--control uses a table without partitions.
"""
import io
import sys

import psycopg2
from audit_support import check_equal, execute_sql, exit_with_result, open_database

ROW_COUNT = 6000
definition = "CREATE TABLE postings (id int PRIMARY KEY, note text)"
if "--control" not in sys.argv:
    definition += " PARTITION BY RANGE (id); CREATE TABLE postings_default PARTITION OF postings DEFAULT"


def copy_rows_after(connection, statement):
    """Returns the row count or SQLSTATE of a COPY that follows `statement` in one transaction."""
    execute_sql(connection, f"BEGIN; {statement}")
    rows = io.StringIO("".join(f"{index}\t{'x' * 1000}\n" for index in range(ROW_COUNT)))
    try:
        with connection.cursor() as cursor:
            cursor.copy_expert("COPY postings FROM STDIN", rows)
            return cursor.rowcount
    except psycopg2.Error as error:
        return error.pgcode
    finally:
        execute_sql(connection, "ROLLBACK")


with open_database(24700, ["max_transaction_size_mb=4"]) as connect:
    connection = connect()
    check_equal("COPY after CREATE TABLE", copy_rows_after(connection, definition), ROW_COUNT)
    execute_sql(connection, definition)
    check_equal("COPY after TRUNCATE", copy_rows_after(connection, "TRUNCATE postings"), ROW_COUNT)
exit_with_result()
