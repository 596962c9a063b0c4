# flags: open
"""After a restart or failover, a payment that assigns 3 bytes to a row of 1.1 KB waits for a prepared, published batch (C57).

C57 allows 1,024 assigned bytes and 3 KiB of growth, and release 0.4.0 does not wait.
Cause: RowReservations::AddRestored limits the total size of each row to 16 MiB / 16,000 = 1,048 bytes, so a row that was already
larger cannot grow by one byte until the prepare is decided. --control omits the publication.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

IS_CONTROL = "--control" in sys.argv

with open_group(24700, 1) as group:
    connection = group.connect()
    execute_sql(connection, """CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, profile text, reference text)
        WITH (row_locking = 'escrow'); INSERT INTO accounts SELECT generate_series(1, 16000), 0;
        UPDATE accounts SET profile = repeat('p', 1100) WHERE id = 7""")
    if not IS_CONTROL:
        execute_sql(connection, "CREATE PUBLICATION capture FOR TABLE accounts")
    execute_sql(connection, "BEGIN; UPDATE accounts SET balance = balance + 1; PREPARE TRANSACTION 'interest'")
    group.stop_node(0)
    group.start_node(0)
    check_equal("updated rows", try_sql(group.connect(), """SET lock_timeout = '1s';
        UPDATE accounts SET balance = balance + 1, reference = 'abc' WHERE id = 7"""), 1)
exit_with_result()
