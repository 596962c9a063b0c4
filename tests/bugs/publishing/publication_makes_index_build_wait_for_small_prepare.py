# flags: open
"""In a published table, CREATE INDEX CONCURRENTLY waits for a prepared transaction that has written only 0.8 MB.

Promise: S21 (the CONCURRENTLY commands wait for a prepare only if it has written more than 2 MiB).

Cause: ChangeList::Stage adds the old and the new rows to the write set as segments, so StageWritesWithCursor makes a large write of
a third of that size, or of a DELETE of 2 MiB of rows. AmendPreparedTransaction refuses every large write.

--control creates no publication.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

with open_database(24700) as connect:
    connection = connect()
    execute_sql(connection, """CREATE TABLE payments (id int PRIMARY KEY, state int, details text);
        INSERT INTO payments SELECT generate_series(1, 1500), 0, repeat('x', 500)""")
    if "--control" not in sys.argv:
        execute_sql(connection, "CREATE PUBLICATION payments FOR TABLE payments")
    execute_sql(connection, "BEGIN; UPDATE payments SET state = 1; PREPARE TRANSACTION 'settlement'")
    execute_sql(connection, "SET lock_timeout = '3s'")
    check_equal("CREATE INDEX CONCURRENTLY (-1 is success)", try_sql(connection, "CREATE INDEX CONCURRENTLY ON payments (state)"), -1)
exit_with_result()
