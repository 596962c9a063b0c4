# flags: open
"""A commit is in neither the slot's snapshot nor its stream, without an error, if its write precedes the publication
and its COMMIT follows it. If the transaction also writes after CREATE PUBLICATION, the consumer gets half of it.

The slot is created before the publication here. The manual says that such a stream fails with 42704 at a write that
precedes all of its publications, as PostgreSQL 15 does (--postgresql). It fails only if the COMMIT precedes them too.
The same happens to a prepared transaction.

Promise: S143 (snapshot and stream contain each commit once), S142 (whole transactions), the limit of S147.
Cause: a write of an unpublished table has no change list, and ChangeSender::SendEntry (change_sender.cc) tests
HasAnyPublication with the catalog of the commit. CREATE PUBLICATION does not wait for open writers.
--control commits the transaction before CREATE PUBLICATION, and gets 42704.
"""
import sys
import threading

from audit_support import check_equal, execute_sql, exit_with_result, open_database
from publisher_support import ReplicationClient, StreamError, make_dsn, open_postgresql, read_slot

IS_CONTROL = "--control" in sys.argv

with open_postgresql() if "--postgresql" in sys.argv else open_database(24000) as connect:
    operator, writer = connect(), connect()
    execute_sql(operator, "CREATE TABLE postings (id int PRIMARY KEY, amount int)")
    client = ReplicationClient(make_dsn(operator))
    (_, _, snapshot_name, _), = client.run_command("CREATE_REPLICATION_SLOT capture LOGICAL pgoutput")
    execute_sql(operator, f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot_name}'")
    copied_rows = execute_sql(operator, "SELECT id::text, amount::text FROM postings")
    execute_sql(operator, "COMMIT")

    execute_sql(writer, "BEGIN; INSERT INTO postings VALUES (1, -100)")
    # In a thread, because a fix can make it wait for the writer.
    creation = threading.Thread(target=execute_sql, args=(operator, "CREATE PUBLICATION capture FOR TABLE postings"))
    if not IS_CONTROL:
        creation.start()
        creation.join(3)
    execute_sql(writer, "INSERT INTO postings VALUES (2, 100); COMMIT")
    if IS_CONTROL:
        creation.start()
    creation.join()

    try:
        copied_rows += [change.new_row for transaction in read_slot(operator, "capture", "capture") for change in transaction.changes]
        check_equal("the consumer's rows", copied_rows, execute_sql(operator, "SELECT id::text, amount::text FROM postings ORDER BY 1"))
    except StreamError as error:
        check_equal("the stream's error", error.sqlstate, "42704")
exit_with_result()
