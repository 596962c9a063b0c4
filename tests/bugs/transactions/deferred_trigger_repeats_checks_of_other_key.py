# flags: long
"""COMMIT must not take quadratic time if a deferred trigger adds a temporary duplicate of a deferred key for every row.

Cause: each new key event discarded all passed keys, so the events of the frequent key scanned its deleted entries again.
--control uses distinct temporary keys.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result
from transactions_support import IS_CONTROL, open_server

with open_server(21000, node_count=1) as connect:
    connection = connect()
    execute_sql(connection, """CREATE TABLE items (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED);
        CREATE FUNCTION add_duplicate() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN INSERT INTO items VALUES (-NEW.id, NEW.id); DELETE FROM items WHERE id = -NEW.id; RETURN NULL; END$$;
        CREATE CONSTRAINT TRIGGER add_duplicate AFTER INSERT ON items INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id > 0)
            EXECUTE FUNCTION add_duplicate()""")
    execute_sql(connection, f"BEGIN; INSERT INTO items SELECT id, {'-id' if IS_CONTROL else 0} FROM generate_series(1, 20000) id; UPDATE items SET rank = id")
    start_time = time.monotonic()
    execute_sql(connection, "COMMIT")
    duration_seconds = time.monotonic() - start_time
    check_equal(f"COMMIT with duration_seconds={duration_seconds:.2f} is below 10 s", duration_seconds < 10, True)
exit_with_result()
