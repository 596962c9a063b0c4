"""A loop that searches a table and then inserts into it must not keep the plan for the empty table, which scans one large merchant.

Release 0.4.0 needs over 30 s. The stored estimates of the loop would cause the same if its own writes did not replace them.

Promise: S58 (nothing needs tuning).
--control gives every row its own merchant.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

MERCHANT = "number" if IS_CONTROL else "1"

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, """
        CREATE TABLE payments (id serial PRIMARY KEY, merchant int, reference int, created int);
        CREATE INDEX ON payments (merchant, created); CREATE INDEX ON payments (reference);
        SET statement_timeout = '15s'""")
    result = session.execute(f"""DO $$ DECLARE number int; BEGIN FOR number IN SELECT generate_series(1, 20000) LOOP
        PERFORM id FROM payments WHERE merchant = {MERCHANT} AND reference = number LIMIT 1;
        IF NOT FOUND THEN INSERT INTO payments (merchant, reference, created) VALUES ({MERCHANT}, number, number); END IF;
        END LOOP; END $$""")
report_failures([f"{result=}"] if result.sqlstate else [])
