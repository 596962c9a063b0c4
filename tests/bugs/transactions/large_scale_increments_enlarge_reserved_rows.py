# flags: long
"""COMMIT PREPARED fails after other transactions have added zeros with a scale of 255 to its reserved rows.

Cause: the bound on the growth of a reserved row counts only assignments, but a numeric column without a
precision takes the scale of its increment (EscrowWriter::AddIncrement).

--control uses a scale of 2.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL, open_server

ROW_COUNT = 15000
BATCH_SIZE = 100
COLUMNS = [f"amount_{index}" for index in range(60)]
NOTE_COLUMNS = ["note_1", "note_2", "note_3"]
ZERO = "0." + "0" * (2 if IS_CONTROL else 255)


def make_update(assignments, offset):
    return f"UPDATE totals SET {assignments} WHERE id > {offset} AND id <= {offset + BATCH_SIZE}"


with open_server(21000, node_count=1) as connect:
    connection = connect()
    definitions = ", ".join([f"{column} numeric" for column in COLUMNS] + [f"{column} text" for column in NOTE_COLUMNS])
    execute_sql(connection, f"""CREATE TABLE totals (id int PRIMARY KEY, {definitions}) WITH (row_locking = 'escrow');
        INSERT INTO totals SELECT generate_series(1, {ROW_COUNT}){", 1" * len(COLUMNS)}; SET lock_timeout = '1ms'""")
    execute_sql(connection, "BEGIN; UPDATE totals SET amount_0 = amount_0 + 1; PREPARE TRANSACTION 'interest'")
    for column in NOTE_COLUMNS:
        for offset in range(0, ROW_COUNT, BATCH_SIZE):
            execute_sql(connection, make_update(f"amount_0 = amount_0 + 1, {column} = repeat('x', 900)", offset))
    assignments = ", ".join(f"{column} = {column} + {ZERO}" for column in COLUMNS)
    print("results:", {try_sql(connection, make_update(assignments, offset)) for offset in range(0, ROW_COUNT, BATCH_SIZE)})
    check_equal("COMMIT PREPARED", try_sql(connection, "COMMIT PREPARED 'interest'"), -1)
exit_with_result()
