# flags: open
"""CREATE INDEX CONCURRENTLY on an attached partition misses the escrow update of a prepared transaction.

The partition was attached with other dropped columns than its parent. After COMMIT PREPARED the valid index keeps the old
values, so queries omit the row, return it for a condition that it fails, and a unique index admits a duplicate.

Promises: S21 (the build waits for a reservation on an indexed column), S15, S10, S1.
Cause: executor/index_builds/index_catch_up.cc, ReservesIndexedColumn. EscrowWriter stores the position in the stored row
in ColumnReservation::column_index, but IndexBuilder::ReadsColumn expects a column index. The two differ after
RenumberColumns has set Table::row_layout, so the build does not wait, and adds no entry for the reservation.
--control omits the dropped column.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

with TallyServer(24610) as server:
    client, migration = Session(server.dsn), Session(server.dsn)
    execute_checked(client, f"""
        CREATE TABLE old_accounts (id int, region int, {'' if IS_CONTROL else 'legacy text,'} balance bigint, version bigint,
                                   note text, PRIMARY KEY (id, region)) WITH (row_locking = 'escrow');
        INSERT INTO old_accounts (id, region, balance, version) SELECT g, 1, g * 1000, 0 FROM generate_series(1, 3000) g;
        ALTER TABLE old_accounts DROP IF EXISTS legacy;
        CREATE TABLE accounts (LIKE old_accounts INCLUDING INDEXES) PARTITION BY LIST (region);
        ALTER TABLE accounts ATTACH PARTITION old_accounts FOR VALUES IN (1)""")
    execute_checked(client, "BEGIN; UPDATE accounts SET balance = balance - 7500 WHERE id = 7 AND region = 1;"
                            "PREPARE TRANSACTION 'payment'")
    migration.send_query("CREATE UNIQUE INDEX CONCURRENTLY old_accounts_balance ON old_accounts (balance, region)")
    early_result = migration.receive_result(3)
    execute_checked(client, "COMMIT PREPARED 'payment'")
    print(f"build_waited={early_result is None} build_result={early_result or migration.receive_result(30)}")
    execute_checked(client, "CREATE UNIQUE INDEX ON accounts (balance, region)")  # It adopts the partition's index.
    failures = []
    for statement, expected in [
            ("SELECT balance FROM accounts WHERE id = 7 AND region = 1", [("-500",)]),
            ("SELECT id FROM accounts WHERE balance < 0", [("7",)]),
            ("SELECT min(balance) FROM accounts", [("-500",)]),
            ("SELECT id, balance, note FROM accounts WHERE balance = 7000", []),
            ("INSERT INTO accounts VALUES (9000, 1, -500)", "23505"),
            ("DELETE FROM accounts WHERE id = 7 AND region = 1 RETURNING id", [("7",)])]:
        result = client.execute(statement)
        if (result.sqlstate or result.rows) != expected:
            failures.append(f"{statement}: expected={expected} actual={result}")
report_failures(failures)
