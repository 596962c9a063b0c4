"""An import loop takes quadratic time if its merchant already has 32 to 63 rows.

Promise: docs/plans.md (a routine's query is planned again if it reads much); journal/decisions/stable-row-order.md (import loops).
Cause: MeasureStoredRange replaces an exact count only if over 32 of the first 64 entries are own writes. With 40 committed entries first in
the range, that never holds, so the count stays 40. ReadsFewRows then keeps the cached plan, and Replanner::Start does not watch its cost.
--control starts with 70 rows.
"""
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE TABLE payments (id serial PRIMARY KEY, merchant int, reference int);
        CREATE INDEX ON payments (merchant); CREATE INDEX ON payments (reference);
        INSERT INTO payments (merchant, reference) SELECT 1, -g FROM generate_series(1, {70 if IS_CONTROL else 40}) g;
        CREATE TABLE imports AS SELECT 1 AS merchant, g AS reference FROM generate_series(1, 20000) g;
        SET statement_timeout = '15s'""")
    start_time = time.monotonic()
    result = session.execute("""DO $$ DECLARE item record; payment_id int; BEGIN FOR item IN SELECT * FROM imports LOOP
        SELECT id INTO payment_id FROM payments WHERE merchant = item.merchant AND reference = item.reference;
        IF NOT FOUND THEN INSERT INTO payments (merchant, reference) VALUES (item.merchant, item.reference); END IF;
        END LOOP; END $$""")
    print(f"duration_seconds={time.monotonic() - start_time:.1f}")
report_failures([f"{result=}"] if result.sqlstate else [])
