# flags: open long
"""In a published escrow table, COMMIT PREPARED aborts the node at every attempt, and COMMIT fails with 54000.

Promises: S114 (COMMIT and COMMIT PREPARED never fail because of a reservation), S34, C10.

Trigger: a batch increments 16,000 short rows. While it is open or prepared, other commutative updates enlarge those rows
within the documented limits: to 3 KB for COMMIT, and after a restart or failover to 6 KB for COMMIT PREPARED.

Cause: RowReservations::HasSpaceForAssignments limits that growth so that one image of each row fits a log record. For a
published table, RowTable::CommitReservations also appends the old and the new image to the change list, which triples the
size. Sequencer::CheckRecord refuses such a commit. For a decision it ignores the change list ("has passed this check inside
its prepare record"), so the entry exceeds LogEntry::kMaximumPayloadSizeBytes and fails the CHECK in log_entry.cc.

--control creates no publication.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

ROW_COUNT, BATCH_ROW_COUNT, NOTE_SIZE_BYTES = 16000, 500, 990


def create_table(connection, table):
    execute_sql(connection, f"""CREATE TABLE {table} (id int PRIMARY KEY, balance bigint, version int,
        {", ".join(f"note{index} text" for index in range(6))}) WITH (row_locking = 'escrow');
        INSERT INTO {table} SELECT i, 0, 0 FROM generate_series(0, {ROW_COUNT - 1}) i""")


def enlarge_rows(connection, table, note_indexes):
    """Stops at the first update that waits for the batch, because a lower limit on the growth is a valid fix."""
    execute_sql(connection, "SET lock_timeout = '200ms'")
    for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        result = try_sql(connection, ";".join(f"""UPDATE {table} SET version = version + 1, note{index} = repeat('x', {NOTE_SIZE_BYTES})
            WHERE id >= {first_id} AND id < {first_id + BATCH_ROW_COUNT}""" for index in note_indexes))
        if result == "55P03":
            return
        assert result == BATCH_ROW_COUNT, f"first_id={first_id}: {result}"


def restart_node(group):
    group.stop_node(0)
    group.start_node(0)
    return group.connect()


with open_group(24700, 1, ["memory_budget_mb=4096"]) as group:
    connection, batch = group.connect(), group.connect()
    if "--control" not in sys.argv:
        execute_sql(connection, "CREATE PUBLICATION everything FOR ALL TABLES")

    create_table(connection, "wallets")
    execute_sql(batch, "BEGIN; UPDATE wallets SET balance = balance + 1")
    enlarge_rows(connection, "wallets", [0, 1, 2])
    check_equal("COMMIT (-1 is success)", try_sql(batch, "COMMIT"), -1)

    create_table(connection, "accounts")
    execute_sql(batch, "BEGIN; UPDATE accounts SET balance = balance + 1; PREPARE TRANSACTION 'interest'")
    enlarge_rows(connection, "accounts", [0, 1, 2])
    connection = restart_node(group)
    enlarge_rows(connection, "accounts", [3, 4, 5])
    for attempt in range(2):
        result = try_sql(connection, "COMMIT PREPARED 'interest'")
        check_equal(f"COMMIT PREPARED, attempt {attempt} (-1 is success)", result, -1)
        if result == "disconnected":
            print(*[line for line in (group.directory / "node0.log").read_text().splitlines() if "log_entry.cc" in line][-1:])
            connection = restart_node(group)
    check_equal("sum of the balances", execute_sql(connection, "SELECT sum(balance)::int FROM accounts"), [(ROW_COUNT,)])
exit_with_result()
