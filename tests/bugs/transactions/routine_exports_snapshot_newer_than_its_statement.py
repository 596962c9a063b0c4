# flags: long
"""In a routine that has locked a busy row, pg_export_snapshot still exports a later state than its statement reads, or fails with 40001.

At READ COMMITTED, a function locks one account and then reads a control total with the snapshot's name. In about 8% of the calls
the imported snapshot has further commits. About 1% fail with 40001, which neither PostgreSQL
nor release 0.4.0 returns there.

Promise: S98.
Cause: after a lock on a row with an unpublished commit, a nested statement reads a SequencedPrefix. That can end in the middle of
a log entry of the group commit. StatementReader::ExportSnapshot (transaction/statement_reader.cc) compares only the log index, so
it accepts the view of the whole entry. A statement that exports could wait for its dependencies instead of taking a prefix.
--control omits the row lock.
"""
import collections
import subprocess
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import POSTGRESQL_BIN, Session, TallyServer

with TallyServer(24610) as server:
    exporter, importer = Session(server.dsn), Session(server.dsn)
    execute_checked(exporter, f"""
        CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
        INSERT INTO accounts VALUES (0, 0), (1, 0);
        CREATE FUNCTION start_export(OUT total bigint, OUT snapshot_name text) LANGUAGE plpgsql AS $$ BEGIN
            {"" if IS_CONTROL else "PERFORM FROM accounts WHERE id = 0 FOR UPDATE;"}
            SELECT sum(balance), pg_export_snapshot() INTO total, snapshot_name FROM accounts;
        END $$""")
    script_path = server.directory / "credit.sql"
    script_path.write_text("\\set id random(0, 1)\nUPDATE accounts SET balance = balance + 1 WHERE id = :id RETURNING balance;\n")
    outcomes = collections.Counter()
    with subprocess.Popen([POSTGRESQL_BIN / "pgbench", "-n", "-c8", "-T5", "-f", script_path, server.dsn], stdout=subprocess.DEVNULL):
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            result = exporter.execute("BEGIN; SELECT * FROM start_export()")
            if result.sqlstate:
                outcomes[result.sqlstate] += 1
            else:
                [(total, snapshot_name)] = result.rows
                imported_rows = execute_checked(importer, f"""BEGIN ISOLATION LEVEL REPEATABLE READ;
                    SET TRANSACTION SNAPSHOT '{snapshot_name}'; SELECT sum(balance) FROM accounts; COMMIT""")
                outcomes["equal total" if imported_rows == [(total,)] else "different total"] += 1
            execute_checked(exporter, "ROLLBACK")
report_failures([] if outcomes.keys() == {"equal total"} else [f"outcomes={dict(outcomes)}"])
