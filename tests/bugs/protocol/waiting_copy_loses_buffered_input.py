"""A COPY of 30 MB over TLS with `tcp_user_timeout` waits for a lock, and stores exactly the rows that the node has read ahead meanwhile.

It is documented_tcp_timeout_aborts_waiting_copy with socket buffers that have grown before the wait. --control omits the timeout.
"""
import hashlib
import threading

import psycopg

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from clients_support import IS_CONTROL, format_dsn

LOCK_DURATION_SECONDS = 9
ROW_COUNT = 30_000
notes = [f"{payout_id:010}" * 100 for payout_id in range(ROW_COUNT)]

with open_group(27500, 1, ["memory_budget_mb=256", "tls_mode=optional"]) as group:
    holder = group.connect()
    execute_sql(holder, "CREATE TABLE payouts (id int PRIMARY KEY, note text)")
    execute_sql(holder, f"BEGIN; INSERT INTO payouts VALUES ({ROW_COUNT // 2}, ''); PREPARE TRANSACTION 'blocker'")
    decision = threading.Timer(LOCK_DURATION_SECONDS, execute_sql, [holder, "ROLLBACK PREPARED 'blocker'"])
    decision.start()
    try:
        with psycopg.connect(format_dsn(group), sslmode="require", tcp_user_timeout=0 if IS_CONTROL else 3000) as connection:
            with connection.cursor().copy("COPY payouts FROM STDIN") as copy:
                copy.write("".join(f"{payout_id}\t{note}\n" for payout_id, note in enumerate(notes)))
    except psycopg.Error as error:
        print(error)
    decision.join()
    check_equal("the digests of the rows", try_sql(holder, "SELECT md5(note) FROM payouts ORDER BY id"),
                [(hashlib.md5(note.encode()).hexdigest(),) for note in notes])
exit_with_result()
