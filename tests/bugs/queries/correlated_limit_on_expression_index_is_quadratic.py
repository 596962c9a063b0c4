"""A correlated subquery with LIMIT scans a large merchant for each outer row if its index has an expression, or its condition a list.

Promise: docs/plans.md (after many lookups, a correlated subquery changes to a hash table).
Cause: StoreInIndexOrder (planner/row_order.cc) could give a hash table only the order of plain columns, so a LIMIT kept the index.
--control gives every merchant few rows.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

CONDITIONS_BY_INDEX = {
    "merchant, (created % 1000)": "e.merchant = p.merchant",
    "negate(merchant), created": "negate(e.merchant) = -p.merchant",
    "merchant, kind, created": "e.merchant = p.merchant AND e.kind IN (0, 1, 2)",
}

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE FUNCTION negate(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN -$1; END';
        CREATE TABLE entries (id int PRIMARY KEY, merchant int, reference int, created int, kind int);
        INSERT INTO entries SELECT g, CASE WHEN g % 2 = 0 AND {not IS_CONTROL} THEN 0 ELSE g / 10 END, g / 2, g * 7919 % 100003, g % 3
            FROM generate_series(1, 60000) g;
        CREATE TABLE payments AS SELECT * FROM entries WHERE id % 3 = 0""")
    failures = []
    for columns, condition in CONDITIONS_BY_INDEX.items():
        execute_checked(session, f"CREATE INDEX by_merchant ON entries ({columns}); SET statement_timeout = '10s'")
        result = session.execute(f"""SELECT count((SELECT id FROM (
            SELECT * FROM entries e WHERE {condition} AND e.reference = p.reference) matches LIMIT 1)) FROM payments p""")
        if result.rows != [("20000",)]:
            failures.append(f"{columns=} {result=}")
        execute_checked(session, "RESET statement_timeout; DROP INDEX by_merchant")
report_failures(failures)
