"""A function that collects rows in an array fails with 42846 if it starts during ADD COLUMN.

Cause: Frame::SelectAssignedVersion (src/sql/routines/frame.cc) gives the row variable the new version of
its type, while the array variable keeps the old one, and the analyzer cannot cast between the versions.
Release 0.2.0 passes. --control rolls the migration back.
"""
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

with TallyServer(24640) as server:
    caller, migrator = Session(server.dsn), Session(server.dsn)
    execute_checked(migrator, """
        CREATE TABLE accounts (id int, balance int); INSERT INTO accounts VALUES (1, 100), (2, 200);
        CREATE FUNCTION get_second_balance() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE page accounts[] := '{}'; account accounts;
        BEGIN
            FOR account IN SELECT * FROM accounts ORDER BY id LOOP page := page || account; END LOOP;
            RETURN page[2].balance;
        END $$""")
    execute_checked(migrator, "BEGIN; ALTER TABLE accounts ADD note text")
    caller.send_query("SELECT get_second_balance()")
    assert wait_until(lambda: is_blocked(migrator, caller))
    execute_checked(migrator, "ROLLBACK" if IS_CONTROL else "COMMIT")
    result = caller.receive_result(30)
report_failures([] if result.rows == [("200",)] else [f"expected=200 actual={result}"])
