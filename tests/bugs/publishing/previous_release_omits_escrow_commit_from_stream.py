# flags: long 0.4.0
"""Before the finalization, this release logs a commit without its escrow updates, and a node of 0.4.0 streams it without them and without an error.

Release 0.4.0 prepares an increment of 16,000 rows of a published escrow table, which other updates then enlarge. This release commits it.
The node returns to 0.4.0; a replica of 0.4.0 that serves the slot runs the same code. The subscriber continues, and never receives the increments.

Promises O41 (before the finalization, nothing is written that the previous release would misread) and S143 (a slot delivers every commit).
Cause: RowTable::CommitReservations calls OmitReservedUpdates at any group format. The flag kOmitsReservations is a mark in a change list of
version 1, which release 0.4.0 ignores. Only a sender of this release fails at it.
--control keeps this release, whose sender reports the lost slot.
"""
import os
import signal

from operator_support import (EXECUTABLE, IS_CONTROL, PASSWORD, OperatedGroup, execute_sql, exit_with_verdict, open_operated_group, require_result,
                              wait_until)

OLD_EXECUTABLE = os.environ["TALLYDB_0_4_0"]
ROW_COUNT, BATCH_ROW_COUNT = 16000, 500
SCHEMA = """CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, version int, note0 text, note1 text, note2 text) WITH (row_locking = 'escrow');
    CREATE TABLE markers (id int PRIMARY KEY)"""

with open_operated_group() as source:
    source.settings = ["memory_budget_mb=4096", "sql_thread_count=2", "busy_poll_us=0"]
    target = OperatedGroup(source.root, first_index=10)
    try:
        source.found_group(1, executable=OLD_EXECUTABLE)
        target.found_group(1)
        node = source.nodes[0]

        def restart_source(executable):
            node.stop_server(signal.SIGTERM)
            node.executable = executable
            node.start_server()

        for group in (source, target):
            group.execute_sql(SCHEMA)
        connection = source.connect()
        execute_sql(connection, f"INSERT INTO accounts SELECT i, 0, 0 FROM generate_series(0, {ROW_COUNT - 1}) i; CREATE PUBLICATION ledger FOR ALL TABLES")
        target.execute_sql(f"CREATE SUBSCRIPTION ledger CONNECTION 'host={node.host} port={node.sql_port} user=tallydb dbname=tallydb password={PASSWORD}' PUBLICATION ledger")
        require_result(wait_until(lambda: target.execute_sql("SELECT count(*) FROM accounts") == [(ROW_COUNT,)]), "the copy does not end")
        execute_sql(connection, "BEGIN; UPDATE accounts SET balance = balance + 1; PREPARE TRANSACTION 'interest'")
        for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
            execute_sql(connection, ";".join(f"""UPDATE accounts SET version = version + 1, note{index} = repeat('x', 990)
                WHERE id >= {first_id} AND id < {first_id + BATCH_ROW_COUNT}""" for index in range(3)))
        execute_sql(connection, "INSERT INTO markers VALUES (1)")
        require_result(wait_until(lambda: target.execute_sql("TABLE markers"), 90), "the subscriber lags")
        target.execute_sql("ALTER SUBSCRIPTION ledger DISABLE")
        restart_source(EXECUTABLE)
        source.execute_sql("COMMIT PREPARED 'interest'")
        source.execute_sql("INSERT INTO markers VALUES (2)")
        restart_source(EXECUTABLE if IS_CONTROL else OLD_EXECUTABLE)
        expected = source.execute_sql("SELECT sum(balance)::int FROM accounts")
        target.execute_sql("ALTER SUBSCRIPTION ledger ENABLE")
        has_continued = wait_until(lambda: target.execute_sql("SELECT FROM markers WHERE id = 2"), 15)
        actual = target.execute_sql("SELECT sum(balance)::int FROM accounts")
        print(target.execute_sql("TABLE tallydb_subscriptions"))
        exit_with_verdict(has_continued and actual != expected and f"the subscriber has a later commit, and the total {actual}, expected {expected}")
    finally:
        target.kill_nodes()
