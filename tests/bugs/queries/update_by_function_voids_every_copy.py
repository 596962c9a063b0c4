# flags: long 0.4.0
"""An UPDATE that voids all but the first match of a STABLE function voids every copy of over 4,000 of 10,000 keys.

The two calls with equal arguments return different rows within one statement. PostgreSQL 15 keeps one row of each key.
Release 0.4.0 fails too.

Promises: S1, S5, and docs/plans.md (equal calls have equal results).
Cause: each call is planned with ProbedStatistics, whose probes see the rows that the calling UPDATE has already written. Once those are over
half of a probe, IsReliable is false (has_unmeasured_writes_ in executor/probed_statistics.cc), and the planner selects the other index.
--control computes the duplicates before the first write. --release runs on release 0.4.0, and --postgresql on PostgreSQL 15.
"""
import os
import sys

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import PostgresServer, Session, TallyServer

USES_POSTGRESQL = "--postgresql" in sys.argv
if "--release" in sys.argv:
    os.environ["TALLYDB"] = os.environ["TALLYDB_0_4_0"]
SCHEMA = """
    CREATE TABLE payments (id int PRIMARY KEY, merchant int, reference int, created timestamp, is_void bool);
    CREATE INDEX ON payments (merchant, created);
    CREATE INDEX ON payments (reference, created DESC);
    INSERT INTO payments SELECT g, CASE WHEN reference % 25 = 0 THEN 0 ELSE 1 + reference / 30 END, reference,
                                timestamp '2024-01-01' + g * interval '1 s', false
        FROM generate_series(0, 19999) g, LATERAL (SELECT CASE WHEN g < 10000 THEN g ELSE g * 7 % 10000 END) r (reference);
    CREATE FUNCTION find_payment(int, int) RETURNS int STABLE LANGUAGE sql AS
        'SELECT id FROM payments WHERE merchant = $1 AND reference = $2 LIMIT 1'"""
IS_DUPLICATE = "id <> find_payment(merchant, reference)"

with (PostgresServer if USES_POSTGRESQL else TallyServer)(24610) as server:
    session = Session(server.create_database("tallydb") if USES_POSTGRESQL else server.dsn)
    execute_checked(session, SCHEMA)
    if IS_CONTROL:
        execute_checked(session, f"UPDATE payments SET is_void = true WHERE id = ANY (ARRAY(SELECT id FROM payments WHERE {IS_DUPLICATE}))")
    else:
        execute_checked(session, f"UPDATE payments SET is_void = {IS_DUPLICATE}")
    [counts] = execute_checked(session, "SELECT count(*), count(DISTINCT reference) FROM payments WHERE NOT is_void")
report_failures([] if counts == ("10000", "10000") else [f"(row_count, reference_count): expected=('10000', '10000') actual={counts}"])
