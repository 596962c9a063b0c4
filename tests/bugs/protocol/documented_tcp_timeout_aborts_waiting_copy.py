# flags: open
"""With the connection string of docs/deployment.md, a COPY or batch loses its connection if it waits 3 s for a lock.

The page says to keep `tcp_user_timeout=3000`, to detect a machine without power. Linux also applies that timeout to a zero
window. While a statement waits, the node reads nothing, so a client with more than the socket buffers to send is disconnected
by its own kernel. The node and the network are healthy, and `lock_timeout` is 30 s. The application gets a connection error,
which the manual defines as an unknown outcome, instead of a result or 55P03.

Promises: S68 and docs/clients.md (a closed connection means that the node failed, stepped down or shut down; a lock wait ends
with 55P03); docs/deployment.md "Connect".

Cause: the advice in docs/deployment.md, which examples/two_phase_orchestrator.py repeats. A fix is to recommend
`keepalives_count` with a `tcp_user_timeout` above `lock_timeout`, at least for COPY and batches.

The script reads the options from docs/deployment.md of the checkout in the current directory. --control omits tcp_user_timeout.
"""
import pathlib
import re
import threading

import psycopg

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from clients_support import IS_CONTROL, format_dsn

LOCK_DURATION_SECONDS = 8
ROW_COUNT = 20_000

connection_string = re.search(r'psql "(host=db1[^"]*)"', pathlib.Path("docs/deployment.md").read_text())[1]
options = [option for option in connection_string.split()
           if option.startswith("keepalives") or (option.startswith("tcp_user_timeout") and not IS_CONTROL)]

with open_group(27500, 1) as group:
    holder = group.connect()
    execute_sql(holder, "CREATE TABLE payouts (id int PRIMARY KEY, account_id int, note text)")
    execute_sql(holder, "BEGIN; INSERT INTO payouts VALUES (0, 1, ''); PREPARE TRANSACTION 'payout-0'")
    decision = threading.Timer(LOCK_DURATION_SECONDS, execute_sql, [holder, "ROLLBACK PREPARED 'payout-0'"])
    decision.start()
    try:
        with psycopg.connect(" ".join([format_dsn(group), *options])) as connection:
            with connection.cursor().copy("COPY payouts FROM STDIN") as copy:
                for payout_id in range(ROW_COUNT):
                    copy.write_row((payout_id, 1, "x" * 100))
        outcome = "committed"
    except psycopg.Error as error:
        outcome = error.sqlstate or str(error).strip()
    decision.join()
    check_equal(f"COPY of 2 MB that waits {LOCK_DURATION_SECONDS} s for a prepared key, with {options}", outcome, "committed")
exit_with_result()
