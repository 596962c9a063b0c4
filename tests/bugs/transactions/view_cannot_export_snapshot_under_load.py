# flags: open race long
"""A routine that updates a busy row and then calls pg_export_snapshot() through a STABLE function and a view fails with 40001 under load.

Promise: S98 (pg_export_snapshot works).
Cause: CanExportSnapshot (analyzer/routine_calls.cc) searches only the text of routines, so the statement takes a SequencedPrefix, which
StatementReader::ExportSnapshot then refuses.
--control declares the function VOLATILE.
"""
import threading

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

should_stop = threading.Event()


def run_updates():
    writer = Session(server.dsn)
    while not should_stop.is_set():
        writer.execute("UPDATE accounts SET balance = balance + 1")


with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0);
        CREATE VIEW exported AS SELECT pg_export_snapshot() AS snapshot;
        CREATE FUNCTION get_snapshot() RETURNS text {"VOLATILE" if IS_CONTROL else "STABLE"} LANGUAGE plpgsql AS $$ BEGIN
            RETURN (SELECT snapshot FROM exported); END $$;
        CREATE FUNCTION start_report(OUT snapshot text, OUT total int) LANGUAGE plpgsql AS $$ BEGIN
            UPDATE accounts SET balance = balance + 1 WHERE id = 1;
            SELECT (SELECT balance FROM accounts WHERE id = 2), get_snapshot() INTO total, snapshot; END $$""")
    execute_checked(session, "SELECT * FROM start_report()")
    threads = [threading.Thread(target=run_updates) for _ in range(6)]
    for thread in threads:
        thread.start()
    errors = [result for result in (session.execute("SELECT * FROM start_report()") for _ in range(400)) if result.sqlstate]
    should_stop.set()
    for thread in threads:
        thread.join()
report_failures([f"{len(errors)} of 400 calls failed: {error}" for error in errors[:1]])
