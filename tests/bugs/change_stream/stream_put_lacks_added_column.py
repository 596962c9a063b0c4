"""A `put` of the change stream lacks a column that ADD COLUMN ... DEFAULT has added.

AddRowColumns in src/sql/catalog/row_formatter.cc prints only the values that the stored image has. An escrow update
patches the old, shorter image, and so does not extend it; a row that was written before ADD COLUMN in the same
transaction is short too. --control uses exclusive locking, and adds the column in a transaction of its own."""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_for_stream
from backup_support import IS_CONTROL, read_tables, replay_lines, start_follower

with open_group(15600, 1) as group:
    connection = group.connect()
    path = start_follower(group, "stream")
    for statement in [
        f"CREATE TABLE accounts (id int PRIMARY KEY, balance bigint) WITH (row_locking = '{'exclusive' if IS_CONTROL else 'escrow'}')",
        "INSERT INTO accounts VALUES (1, 100), (2, 100)",
        "ALTER TABLE accounts ADD currency text NOT NULL DEFAULT 'EUR'",
        "BEGIN", "UPDATE accounts SET balance = balance + 1 WHERE id = 1", "COMMIT",
        "BEGIN", "UPDATE accounts SET balance = balance - 1 WHERE id = 2", "PREPARE TRANSACTION 'debit'", "COMMIT PREPARED 'debit'",
        "CREATE TABLE fees (id int PRIMARY KEY)",
        "BEGIN", "INSERT INTO fees VALUES (1)", *(["COMMIT", "BEGIN"] if IS_CONTROL else []),
        "ALTER TABLE fees ADD amount int NOT NULL DEFAULT 5", "COMMIT",
    ]:
        execute_sql(connection, statement)
    consumer = replay_lines(wait_for_stream(connection, path))
    tables = read_tables(connection)
    for name in ("accounts", "fees"):
        check_equal(f"consumer's copy of {name}", consumer.get_tables()[name], tables[name])
    check_equal("incomplete puts", consumer.problems, [])
exit_with_result()
