"""A STABLE function of a cursor finds no row in a table that the cursor's transaction has rewritten.

Cause: the rewritten rows are writes that follow the cursor's snapshot, and CheckSnapshotCoversTable
(src/sql/catalog/transaction_catalog.cc) refuses only a rewrite by another transaction. 0A000 is a valid result.
--control omits the rewrite. The script also passes with --postgresql.
"""
from access_support import IS_CONTROL, execute_checked, exit_with_failures, start_server

with start_server() as node:
    session = node.connect()
    execute_checked(session, """CREATE TABLE accounts AS SELECT 1 AS id, 100 AS balance;
        CREATE FUNCTION get_balance(int) RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT balance FROM accounts WHERE id = $1); END'""")
    query = "SELECT get_balance(id) FROM generate_series(1, 1) id"
    execute_checked(session, f"BEGIN; DECLARE old_balances CURSOR FOR {query}")
    if not IS_CONTROL:
        execute_checked(session, "ALTER TABLE accounts ADD PRIMARY KEY (id)")
    execute_checked(session, f"DECLARE new_balances CURSOR FOR {query}; CREATE TABLE notes AS SELECT 1 AS id")
    execute_checked(session, "ALTER TABLE notes ADD PRIMARY KEY (id)")
    assert execute_checked(session, "FETCH new_balances") == [("100",)]
    result = session.execute("FETCH old_balances")
is_valid = result.sqlstate == "0A000" or result.rows == [("100",)]
exit_with_failures([] if is_valid else [f"expected balance=100 or 0A000, actual={result}"])
