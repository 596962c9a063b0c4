# flags: open
"""`CREATE PUBLICATION ...; SELECT pg_create_logical_replication_slot(...)` in one query or one migration transaction
succeeds, but the slot then precedes the publication and waits for no writer. The commit of a writer that was open is
after the slot's position and silently missing from its stream. PostgreSQL 15 (--postgresql) refuses with 25001.

Promise: S143, S151 (slot creation waits for open writers); the publication is created first, as the manual requires.
Cause: CreateSlot (slot_commands.cc) refuses only if Transaction::HasWrites, which ignores the catalog changes that stay
in memory until the commit. WaitForPublishedWriters reads the committed catalog, which lacks the publication.
--control commits the publication before the slot is created.
"""
import sys
import threading

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from publisher_support import StreamError, open_postgresql, read_slot

SEPARATOR = "; COMMIT; " if "--control" in sys.argv else "; "

with open_postgresql() if "--postgresql" in sys.argv else open_database(24000) as connect:
    operator, writer = connect(), connect()
    execute_sql(operator, "CREATE TABLE postings (id int PRIMARY KEY, amount int)")
    execute_sql(writer, "BEGIN; INSERT INTO postings VALUES (1, -100)")
    commit = threading.Timer(3, execute_sql, (writer, "INSERT INTO postings VALUES (2, 100); COMMIT"))
    commit.start()
    result = try_sql(operator, f"CREATE PUBLICATION capture FOR TABLE postings{SEPARATOR}"
                               "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    copied_rows = execute_sql(operator, "SELECT id::text, amount::text FROM postings ORDER BY 1")
    commit.join()
    if isinstance(result, str):
        check_equal("the error of the slot's creation", result, "25001")
        exit_with_result()
    try:
        copied_rows += [change.new_row for transaction in read_slot(operator, "capture", "capture") for change in transaction.changes]
        check_equal("the consumer's rows", copied_rows, execute_sql(operator, "SELECT id::text, amount::text FROM postings ORDER BY 1"))
    except StreamError as error:
        check_equal("the stream's error", error.sqlstate, "42704")
exit_with_result()
