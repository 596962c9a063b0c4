# flags: open long
"""COMMIT takes quadratic time if a deferred trigger adds and deletes a duplicate of one deferred key for every row.

Cause: the test of each new entry scans all the deleted entries of its key in the write set. --control duplicates distinct keys.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result
from transactions_support import IS_CONTROL, open_server

with open_server(21000, node_count=1) as connect:
    connection = connect()
    execute_sql(connection, f"""CREATE TABLE items (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED);
        CREATE FUNCTION add_duplicate() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN INSERT INTO items VALUES (-NEW.id, {'NEW.id' if IS_CONTROL else 1}); DELETE FROM items WHERE id = -NEW.id; RETURN NULL; END$$;
        CREATE CONSTRAINT TRIGGER add_duplicate AFTER INSERT ON items INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id > 0)
            EXECUTE FUNCTION add_duplicate()""")
    execute_sql(connection, "BEGIN; INSERT INTO items SELECT id, id FROM generate_series(1, 30000) id")
    start_time = time.monotonic()
    execute_sql(connection, "COMMIT")
    duration_seconds = time.monotonic() - start_time
    check_equal(f"COMMIT with duration_seconds={duration_seconds:.2f} is below 10 s", duration_seconds < 10, True)
exit_with_result()
