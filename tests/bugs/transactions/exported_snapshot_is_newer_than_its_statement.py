# flags: open
"""At READ COMMITTED, pg_export_snapshot exports a later state than the one that its own statement reads.

Promise: S98 (pg_export_snapshot and SET TRANSACTION SNAPSHOT work). A job that reads a control total with the snapshot's name, in
one statement, gives its workers transfers that the total lacks. PostgreSQL 15 exports the snapshot of that statement; the manual
lists no difference.

Cause: Transaction::ExportSnapshot (src/transaction/transaction.cc) takes a new view unless the transaction has a snapshot.

--control exports at REPEATABLE READ. --postgresql runs on PostgreSQL 15.
"""
import concurrent.futures
import contextlib
import sys
import time

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from servers import PostgresServer


@contextlib.contextmanager
def open_postgresql():
    def connect():
        connection = psycopg2.connect(dsn)
        connection.autocommit = True
        return connection
    with PostgresServer(24700) as server:
        dsn = server.create_database("tallydb")
        yield connect


with open_postgresql() if "--postgresql" in sys.argv else open_database(24700) as connect:
    exporter, writer, importer = connect(), connect(), connect()
    execute_sql(writer, "CREATE TABLE transfers (id int PRIMARY KEY, amount int); INSERT INTO transfers VALUES (1, 100)")
    execute_sql(exporter, "BEGIN ISOLATION LEVEL " + ("REPEATABLE READ" if "--control" in sys.argv else "READ COMMITTED"))
    # The sleep stands for the scan of a large table.
    export = concurrent.futures.ThreadPoolExecutor().submit(
        try_sql, exporter, "SELECT sum(amount), pg_export_snapshot() FROM transfers WHERE pg_sleep(2) IS NOT NULL")
    time.sleep(1)
    execute_sql(writer, "INSERT INTO transfers VALUES (2, 50)")
    if export.result() != "0A000":  # A refusal at this level is valid.
        (total, name), = export.result()
        execute_sql(importer, f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}'")
        check_equal("total in the imported snapshot", execute_sql(importer, "SELECT sum(amount) FROM transfers"), [(total,)])
exit_with_result()
