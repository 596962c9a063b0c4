"""With the documented `tcp_user_timeout=3000`, a COPY loses its connection if the node consumes it at about 150 KB/s for some seconds.

A COPY that stops completely survives, because the node reads ahead. Here a trigger makes some rows of 8 KB wait for about 50 ms each,
as short lock waits or the reads of a cold index do.

Promise: docs/deployment.md ("a node reads ahead while a COPY or batch waits").

Cause: MessageStream::ReadAhead (src/pgwire/message_stream.cc) does nothing if the fiber has read any bytes in the last 500 ms. One
read is at most 64 KiB, and the kernel reopens the window only when a sixteenth of its buffer is free, which can be megabytes. A fix
is to count the bytes read since the last call, and to read ahead by the remainder of the block size.

--control makes the same rows wait for 1 s each, with the same total.
"""
from concurrent.futures import ThreadPoolExecutor

import psycopg

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from clients_support import IS_CONTROL, format_dsn

ROW_COUNT, FIRST_SLOW_ID, SLOW_DURATION_SECONDS = 15_000, 8000, 8
DELAYS_SECONDS = [1] * 6 if IS_CONTROL else [0.035, 0.04, 0.045, 0.05, 0.052, 0.055]
NOTE = b"x" * 8000


def copy_rows(index):
    delay_seconds, table = DELAYS_SECONDS[index], f"payouts_{index}"
    execute_sql(group.connect(), f"""
        CREATE TABLE {table} (id int, note text);
        CREATE FUNCTION delay_{table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF new.id - {FIRST_SLOW_ID} BETWEEN 1 AND {int(SLOW_DURATION_SECONDS / delay_seconds)} THEN PERFORM pg_sleep({delay_seconds}); END IF;
          RETURN NULL; END $$;
        CREATE TRIGGER delay BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION delay_{table}()""")
    try:
        with psycopg.connect(format_dsn(group), tcp_user_timeout=3000) as connection:
            with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
                for row_id in range(ROW_COUNT):
                    copy.write(b"%d\t%s\n" % (row_id, NOTE))
    except psycopg.Error as error:
        return error.sqlstate or "disconnected"
    return "committed"


# The read-ahead limit is a sixteenth of the budget. With receive buffers of 32 MiB, the six clients need up to 260 MiB.
with open_group(27500, 1, ["memory_budget_mb=8192", "sql_thread_count=2"]) as group, ThreadPoolExecutor(len(DELAYS_SECONDS)) as executor:
    check_equal("the outcomes", list(executor.map(copy_rows, range(len(DELAYS_SECONDS)))), ["committed"] * len(DELAYS_SECONDS))
exit_with_result()
