"""COPY TO followed by COPY FROM, as in pg_dump and its restore, changes a value that starts with U+FEFF.

Trigger: the first column of a table's first row starts with U+FEFF, as after an application has imported a
spreadsheet's CSV file. Cause: CopyReader::ReadRow skips these bytes at the start of every COPY, and
AppendCopyField does not escape or quote them. --control puts U+FEFF at the end of the value.
AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import io
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database

MERCHANT_CODE = "M1\ufeff" if "--control" in sys.argv else "\ufeffM1"

with open_database(27800) as connect:
    connection = connect()
    execute_sql(connection, "CREATE TABLE merchants (code text PRIMARY KEY)")
    for copy_format in ("text", "csv"):
        execute_sql(connection, "TRUNCATE merchants; INSERT INTO merchants VALUES (%s)", [MERCHANT_CODE])
        export = io.BytesIO()
        connection.cursor().copy_expert(f"COPY merchants TO STDOUT (FORMAT {copy_format})", export)
        execute_sql(connection, "TRUNCATE merchants")
        export.seek(0)
        connection.cursor().copy_expert(f"COPY merchants FROM STDIN (FORMAT {copy_format})", export)
        check_equal(f"rows after a round trip with copy_format={copy_format}",
                    execute_sql(connection, "TABLE merchants"), [(MERCHANT_CODE,)])
    execute_sql(connection, "DROP TABLE merchants")
exit_with_result()
