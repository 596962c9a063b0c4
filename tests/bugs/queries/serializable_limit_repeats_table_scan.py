"""At SERIALIZABLE, a correlated ORDER BY ... LIMIT for absent keys scans its table many times before it builds a hash table.

Promise: docs/plans.md (it builds one once the lookups have rejected as many rows as the table has).
Cause: HasRejectedWholeTable (executor/operators/hash_lookup.cc) assumed that each rejected row costs an index lookup.
--control uses REPEATABLE READ.
"""
import re

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

MAXIMUM_SCAN_COUNT = 4

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, """
        CREATE TABLE lines (id int PRIMARY KEY, reference int);
        INSERT INTO lines SELECT g, g FROM generate_series(1, 100000) g;
        CREATE TABLE transfers AS SELECT -generate_series(1, 2000) AS reference""")
    execute_checked(session, f"BEGIN ISOLATION LEVEL {'REPEATABLE READ' if IS_CONTROL else 'SERIALIZABLE'}")
    plan = str(execute_checked(session, """EXPLAIN ANALYZE
        SELECT (SELECT id FROM lines l WHERE l.reference = t.reference ORDER BY id LIMIT 1) FROM transfers t"""))
    scan_count = sum(map(int, re.findall(r" on lines [^']*?loops=(\d+)", plan)))
report_failures([] if 1 <= scan_count <= MAXIMUM_SCAN_COUNT else [f"{scan_count=} {plan=}"])
