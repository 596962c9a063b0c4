# flags: long 0.4.0
"""Release 0.4.0 has prepared 16,000 reservations of a published table, whose rows have since grown to 6 KB.

Their three images exceed a log entry. COMMIT PREPARED must succeed, and the slot's stream must have the updates or fail with 55000.
--control does not enlarge the rows.
"""
import os
import sys

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from publisher_support import StreamError, read_slot
from upgrade_support import NEW_EXECUTABLE, open_release_group, restart_nodes

IS_CONTROL = "--control" in sys.argv
ROW_COUNT, BATCH_ROW_COUNT = 16000, 500

with open_release_group(os.environ["TALLYDB_0_4_0"], 25000, settings=["memory_budget_mb=4096"]) as group:
    execute_sql(group.connect(), f"""CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, version int,
        {", ".join(f"note{index} text" for index in range(6))}) WITH (row_locking = 'escrow');
        INSERT INTO accounts SELECT generate_series(0, {ROW_COUNT - 1}), 0, 0; CREATE PUBLICATION capture FOR TABLE accounts""")
    execute_sql(group.connect(), "BEGIN; UPDATE accounts SET balance = balance + 1; PREPARE TRANSACTION 'interest'")
    for note_indexes in [0, 1, 2], [3, 4, 5]:
        connection = group.connect()
        for first_id in range(0, 0 if IS_CONTROL else ROW_COUNT, BATCH_ROW_COUNT):
            execute_sql(connection, ";".join(f"""UPDATE accounts SET version = version + 1, note{index} = repeat('x', 990)
                WHERE id >= {first_id} AND id < {first_id + BATCH_ROW_COUNT}""" for index in note_indexes))
        restart_nodes(group, NEW_EXECUTABLE)
    connection = group.connect()
    execute_sql(connection, "SET lock_timeout = '5s'; SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    check_equal("COMMIT PREPARED (-1 is success)", try_sql(connection, "COMMIT PREPARED 'interest'"), -1)
    check_equal("sum of the balances", try_sql(connection, "SELECT sum(balance)::int FROM accounts"), [(ROW_COUNT,)])
    try:
        result = sum(len(transaction.changes) for transaction in read_slot(connection, "capture", "capture"))
    except StreamError as error:
        result = error.sqlstate
    check_equal(f"the stream's result {result} is valid", result == ROW_COUNT or (result == "55000" and not IS_CONTROL), True)
exit_with_result()
