# flags: long
"""A STABLE function whose query needs a plan by cost is about nine times slower than in release 0.4.0, and than the same function as VOLATILE.

The query has optional filters, `($1 IS NULL OR merchant = $1)`. Each call scans thousands of rows with the cached plan, discards that work,
and is planned again. A query with two competing indexes is two to six times slower. journal/decisions/stable-row-order.md accepts the waste,
but here the result is a sum of integers, which no row order can change.

Promise: an ordinary statement must not become much slower than in 0.4.0; docs/plans.md (a plan by cost drops a condition such as `$1 IS NULL`).
Cause: Replanner::RepeatFirstDecision (executor/replanner.cc) plans early only for the first call's values, even if the query's result does
not depend on the order of its rows.
--control omits the optional filters.
"""
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

CONDITION = "reference = $2" if IS_CONTROL else "($1 IS NULL OR merchant = $1) AND ($2 IS NULL OR reference = $2)"

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, """
        CREATE TABLE payments (id int PRIMARY KEY, merchant int, reference int, amount int, details jsonb);
        CREATE INDEX ON payments (merchant); CREATE INDEX ON payments (reference);
        INSERT INTO payments SELECT g, g % 3, g, g % 100, jsonb_build_object('key', md5(g::text)) FROM generate_series(1, 100000) g""")
    elapsed_seconds = {}
    for volatility in ("VOLATILE", "STABLE"):
        execute_checked(session, f"""CREATE FUNCTION sum_{volatility}(int, int) RETURNS bigint {volatility} LANGUAGE plpgsql AS $$ BEGIN
            RETURN (SELECT sum(amount) FROM payments WHERE {CONDITION}); END $$""")
        start_time = time.monotonic()
        execute_checked(session, f"SELECT count(sum_{volatility}(NULL, reference)) FROM payments WHERE id <= 8000")
        elapsed_seconds[volatility] = round(time.monotonic() - start_time, 2)
report_failures([f"{elapsed_seconds=}"] * (elapsed_seconds["STABLE"] > 3 * elapsed_seconds["VOLATILE"] + 0.5))
