# flags: long 0.4.0
"""Before the finalization, release 0.4.0 commits this release's reservations on a domain and on a large row.

A delta with a scale above 36 takes the exclusive lock until then.
"""
import os
import signal

from audit_support import check_equal, exit_with_result, try_sql
from operator_support import EXECUTABLE, execute_sql, open_operated_group

OLD_EXECUTABLE = os.environ["TALLYDB_0_4_0"]
SCHEMA = """CREATE DOMAIN amount AS numeric CHECK (VALUE >= 0);
    CREATE TABLE accounts (id int PRIMARY KEY, balance amount, note text, document text) WITH (row_locking = 'escrow');
    INSERT INTO accounts VALUES (1, 100, NULL, repeat('x', 10000))"""
DEBIT = "UPDATE accounts SET balance = balance - {}, note = 'paid' WHERE id = 1"

with open_operated_group() as group:
    group.found_group(1, executable=OLD_EXECUTABLE)
    node = group.nodes[0]

    def restart_and_connect(executable):
        node.stop_server(signal.SIGTERM)
        node.executable = executable
        node.start_server()
        group.execute_sql("SELECT 1")
        connection = group.connect()
        execute_sql(connection, "SET lock_timeout = '50ms'")
        return connection

    group.execute_sql(SCHEMA)
    connection = restart_and_connect(EXECUTABLE)
    for amount in (60, 30):
        execute_sql(connection, f"BEGIN; {DEBIT.format(amount)}; PREPARE TRANSACTION '{amount}'")
    check_equal("debit with a scale of 37", try_sql(connection, DEBIT.format("round(1, 37)")), "55P03")
    connection = restart_and_connect(OLD_EXECUTABLE)
    check_equal("uncovered debit", try_sql(connection, DEBIT.format(11)), "55P03")
    for amount in (60, 30):
        execute_sql(connection, f"COMMIT PREPARED '{amount}'")
    check_equal("row", try_sql(connection, "SELECT balance::text, note, length(document) FROM accounts"),
                [("10", "paid", 10000)])
exit_with_result()
