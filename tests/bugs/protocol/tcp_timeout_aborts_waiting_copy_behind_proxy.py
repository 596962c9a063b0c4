# flags: long
"""Behind `tallydb proxy`, a COPY with `tcp_user_timeout=3000` loses its connection while it waits for a lock.

Promises: S68 and docs/clients.md (a closed connection means that the node failed, stepped down or shut down; a lock wait ends with 55P03).
Cause: Linux applies that timeout to a zero window. The node reads ahead while a statement waits, but the proxy's window stays closed.
--control connects to the node directly.
"""
import threading

import psycopg

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from clients_support import IS_CONTROL, format_dsn, start_proxy

LOCK_DURATION_SECONDS = 12
ROW_COUNT = 40_000

with open_group(27500, 1) as group:
    port = group.base_port if IS_CONTROL else start_proxy(group)
    holder = group.connect()
    execute_sql(holder, "CREATE TABLE payouts (id int PRIMARY KEY, account_id int, note text)")
    execute_sql(holder, "BEGIN; INSERT INTO payouts VALUES (0, 1, ''); PREPARE TRANSACTION 'payout-0'")
    decision = threading.Timer(LOCK_DURATION_SECONDS, execute_sql, [holder, "ROLLBACK PREPARED 'payout-0'"])
    decision.start()
    try:
        with psycopg.connect(format_dsn(group, port), tcp_user_timeout=3000) as connection:
            with connection.cursor().copy("COPY payouts FROM STDIN") as copy:
                for payout_id in range(ROW_COUNT):
                    copy.write_row((payout_id, 1, "x" * 1000))
        outcome = "committed"
    except psycopg.Error as error:
        outcome = error.sqlstate or str(error).strip()
    decision.join()
    check_equal(f"COPY of 40 MB that waits {LOCK_DURATION_SECONDS} s for a prepared key", outcome, "committed")
    check_equal("the rows and their bytes", execute_sql(holder, "SELECT count(*), sum(length(note)) FROM payouts"), [(ROW_COUNT, ROW_COUNT * 1000)])
exit_with_result()
