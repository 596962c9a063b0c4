# flags: open long
"""A COPY that waits for a lock loses its connection by tcp_user_timeout once the node's read-ahead buffers are full.

Promise: S68 (a closed connection means that the node has failed; a lock wait ends with 55P03).
Cause: the node then reads nothing, and Linux applies that timeout to a zero window. --control sets the timeout above the lock wait.
"""
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from clients_support import IS_CONTROL, format_dsn

LOCK_DURATION_SECONDS, CLIENT_COUNT = 15, 8


def copy_rows(_):
    try:
        with (psycopg.connect(format_dsn(group), tcp_user_timeout=60000 if IS_CONTROL else 3000) as connection,
              connection.cursor().copy("COPY payouts FROM STDIN") as copy):
            for _ in range(2000):
                copy.write("x" * 8000 + "\n")
        return "committed"
    except psycopg.Error as error:
        return error.sqlstate or "disconnected"


with open_group(27500, 1, ["memory_budget_mb=256", "max_message_size_mb=10"]) as group, ThreadPoolExecutor(CLIENT_COUNT) as executor:
    holder = group.connect()
    execute_sql(holder, """CREATE TABLE payouts (note text);
        CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NULL; END';
        CREATE TRIGGER wait_for_lock BEFORE INSERT ON payouts FOR EACH ROW EXECUTE FUNCTION wait_for_lock(); SELECT pg_advisory_lock(1)""")
    threading.Timer(LOCK_DURATION_SECONDS, holder.close).start()
    check_equal("outcomes", set(executor.map(copy_rows, range(CLIENT_COUNT))), {"committed"})
exit_with_result()
