"""An increment that meets the six conditions of docs/busy-rows.md waits for a prepared increment.

Trigger: the update of an escrow table names its partitioned table or a view WITH CHECK OPTION, runs under a
row security policy, or subtracts two terms. It then takes the exclusive lock, so one prepared transaction
stops every other update of the row until its decision. The manual lists none of these cases.

Cause: MatchCommutingUpdate (src/sql/planner/commuting_update.cc) reads row_locking from the named table, and
a partitioned table cannot have that parameter. MatchSum accepts one operator. CanCommute
(src/sql/planner/query_planner.cc) rejects every row check, even one that reads no assigned column.

--control uses an update of the partition with one term in each case.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL, open_server

CONTROL_UPDATE = "UPDATE accounts_0 SET balance = balance + 1 WHERE id = 1"
UPDATES = {
    "partitioned table": "UPDATE accounts SET balance = balance + 1 WHERE id = 1",
    "view with check option": "UPDATE open_wallets SET balance = balance + 1 WHERE id = 1",
    "row security": "SET LOCAL ROLE teller; UPDATE wallets SET balance = balance + 1 WHERE id = 1",
    "amount and fee": "UPDATE wallets SET balance = balance - 10 - 1 WHERE id = 1",
}

with open_server(21000, node_count=1) as connect:
    connection = connect()
    execute_sql(connection, """
        CREATE TABLE accounts (id int PRIMARY KEY, balance bigint) PARTITION BY RANGE (id);
        CREATE TABLE accounts_0 PARTITION OF accounts DEFAULT WITH (row_locking = 'escrow');
        CREATE TABLE wallets (id int PRIMARY KEY, balance bigint, is_open bool) WITH (row_locking = 'escrow');
        CREATE VIEW open_wallets AS SELECT * FROM wallets WHERE is_open WITH CHECK OPTION;
        CREATE ROLE teller;
        GRANT SELECT, UPDATE ON wallets TO teller;
        ALTER TABLE wallets ENABLE ROW LEVEL SECURITY;
        CREATE POLICY open_only ON wallets USING (is_open);
        INSERT INTO accounts VALUES (1, 100);
        INSERT INTO wallets VALUES (1, 100, true);
        SET lock_timeout = '300ms'""")
    for name, update in UPDATES.items():
        statement = CONTROL_UPDATE if IS_CONTROL else update
        execute_sql(connection, f"BEGIN; {statement}; PREPARE TRANSACTION '{name}'")
        check_equal(f"{name}: result of a second update beside the prepared one",
                    try_sql(connection, f"{statement}; SELECT 'updated'"), [("updated",)])
        execute_sql(connection, f"COMMIT PREPARED '{name}'")
exit_with_result()
