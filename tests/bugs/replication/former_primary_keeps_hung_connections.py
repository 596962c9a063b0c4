# flags: long
"""A primary that hands over because its disk hangs never closes the connections that wait for a read of that disk.

Their clients wait without end and never reach the new primary: statement_timeout does not fire, and TCP keepalives are
answered. Cause: Connection::Terminate only interrupts the session's fiber, which sends the FATAL message and closes the
socket itself, and a fiber that waits for a disk read cannot be interrupted.
With --control, only writes and syncs hang.
"""
import os
import re
import threading

import psycopg2

from consensus_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group,
                               start_primary_with_cold_rows, wait_until)
from support.power_loss_disk import PowerLossDisk

ROW_COUNT, CLIENT_COUNT, OBSERVATION_SECONDS = 300_000, 16, int(os.environ.get("OBSERVATION_SECONDS", 40))

with open_group(0) as group:
    primary, connections = start_primary_with_cold_rows(group, ROW_COUNT, CLIENT_COUNT)
    for connection in connections:
        execute_sql(connection, "SET statement_timeout = '10s'")
    operations = [name for name in PowerLossDisk.ALL_OPERATIONS if name != "read" or not IS_CONTROL]
    primary.disk.send_command("add_rule", action="hang", operations=operations, pattern="*")
    sqlstates = []

    def run_statement(connection, statement):
        try:
            execute_sql(connection, statement)
            sqlstates.append("00000")
        except psycopg2.Error as error:
            sqlstates.append(error.pgcode)

    for index, connection in enumerate(connections):
        statement = f"UPDATE accounts SET balance = 0 WHERE id = {index * 15_000}" if index else "INSERT INTO events VALUES (1)"
        threading.Thread(target=run_statement, args=(connection, statement), daemon=True).start()
    group.commit_sql("INSERT INTO events VALUES (2)", nodes=group.nodes[1:])
    wait_until(lambda: len(sqlstates) == CLIENT_COUNT, OBSERVATION_SECONDS)
    print(*re.findall(".*(?:handing over|stepped down).*", primary.log_path.read_text())[-2:], sep="\n")
    check_equal(f"clients that still wait {OBSERVATION_SECONDS} s after the handover", CLIENT_COUNT - len(sqlstates), 0)
exit_with_result()
