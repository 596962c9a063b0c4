# flags: open long
"""A correlated LIMIT scans a large merchant for each outer row if an index of a partitioned table orders it by a user-defined function.

Cause: BuildFromSameIndex cannot merge partitions without the keys. --control gives every merchant few rows.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE FUNCTION negate(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN -$1; END';
        CREATE TABLE entries (id int PRIMARY KEY, merchant int, reference int, created int) PARTITION BY RANGE (id);
        CREATE TABLE all_entries PARTITION OF entries DEFAULT;
        INSERT INTO entries SELECT g, CASE WHEN g % 2 = 0 AND {not IS_CONTROL} THEN 0 ELSE g / 10 END, g / 2, g * 7919 % 100003
            FROM generate_series(1, 60000) g;
        CREATE TABLE payments AS SELECT * FROM entries WHERE id % 3 = 0;
        CREATE INDEX ON entries (merchant, negate(created));
        SET statement_timeout = '10s'""")
    result = session.execute("""SELECT count((SELECT id FROM (
        SELECT * FROM entries e WHERE e.merchant = p.merchant AND e.reference = p.reference) matches LIMIT 1)) FROM payments p""")
report_failures([] if result.rows == [("20000",)] else [f"{result=}"])
