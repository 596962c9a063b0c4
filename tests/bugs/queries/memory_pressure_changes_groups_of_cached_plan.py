"""Equal calls of a function return different groups under memory pressure if its query reads too few rows for a restart.

Promises: S1, S5, and docs/plans.md (equal calls have equal results).
Cause: only the plan of a restart sorted its groups. The cached plan returned those after a spill in another order.
--control opens no cursors.
"""
import threading
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

CURSOR_ROW_COUNTS = [row_count for row_count in (16000, 8000, 4000, 2000, 1000, 500, 250) for _ in range(8)]

with TallyServer(24610) as server:
    session, reader = Session(server.dsn), Session(server.dsn)
    execute_checked(session, """
        CREATE TABLE payments (id int PRIMARY KEY, reference int);
        INSERT INTO payments SELECT g, g * 7919 % 100003 FROM generate_series(1, 50000) g;
        CREATE FUNCTION find_reference(int) RETURNS int STABLE LANGUAGE sql AS
            'SELECT reference FROM payments WHERE id BETWEEN $1 AND 2000 GROUP BY reference, repeat(''x'', 1000) || reference
                OFFSET 1500 LIMIT 1';
        CREATE FUNCTION wait_for_lock(id int) RETURNS int LANGUAGE plpgsql AS
            'BEGIN PERFORM pg_advisory_xact_lock(id); RETURN 1; END'""")
    execute_checked(reader, "BEGIN; SELECT pg_advisory_lock(2)")
    references = []
    caller = threading.Thread(target=lambda: references.extend(
        execute_checked(session, "SELECT find_reference(wait_for_lock(id)) FROM payments WHERE id <= 2")))
    caller.start()
    while caller.is_alive() and not execute_checked(reader, "SELECT 1 FROM pg_locks WHERE NOT granted"):
        time.sleep(0.01)
    for index, row_count in enumerate([] if IS_CONTROL else CURSOR_ROW_COUNTS):
        execute_checked(reader, f"""DECLARE rows_{index} CURSOR FOR
            SELECT FROM payments WHERE id <= {row_count} ORDER BY repeat('x', 500) || reference; FETCH rows_{index}""")
    execute_checked(reader, "SELECT pg_advisory_unlock(2)")
    caller.join()
report_failures([] if len(references) == 2 and references[0] == references[1] else [f"expected two equal results: {references=}"])
