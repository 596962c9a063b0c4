"""A transaction drops a publication, writes rows and creates the publication again. The stream omits those rows and continues without an error.

Schema migrations do this, because a column list or a row filter blocks changes of its columns. The stream has the later writes of the
same transaction, so the consumer receives half of it. PostgreSQL 15 (--postgresql) fails with 42704 at the first write.

Promise: S142 (whole transactions), S143, and the limit of S147 (a stream fails where its publication was dropped).
Cause: the writes after DROP PUBLICATION are unlisted, and ChangeSender::AdoptCatalog compares only the names before and after the whole commit.
--control commits DROP PUBLICATION separately, and gets 42704.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database
from publisher_support import StreamError, open_postgresql, read_slot

IS_CONTROL = "--control" in sys.argv

with open_postgresql() if "--postgresql" in sys.argv else open_database(24000) as connect:
    connection = connect()
    execute_sql(connection, "CREATE TABLE postings (id int PRIMARY KEY, amount int); CREATE PUBLICATION capture FOR TABLE postings")
    execute_sql(connection, "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    execute_sql(connection, f"""BEGIN; DROP PUBLICATION capture; {"COMMIT; BEGIN;" if IS_CONTROL else ""}
        INSERT INTO postings VALUES (1, -100); CREATE PUBLICATION capture FOR TABLE postings; INSERT INTO postings VALUES (2, 100); COMMIT""")
    try:
        check_equal("the streamed rows", [change.new_row for transaction in read_slot(connection, "capture", "capture") for change in transaction.changes],
                    [("1", "-100"), ("2", "100")])
    except StreamError as error:
        check_equal("the stream's error", error.sqlstate, "42704")
exit_with_result()
