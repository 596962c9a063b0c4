# flags: long
"""CREATE PUBLICATION waits 0.2 s for each partition that a prepared transaction has written, if one short transaction has also written it.

With 100 partitions it ends 20 s after the last open writer, and it holds its locks meanwhile. With lock_timeout below 0.2 s,
one table suffices for 55P03. Release 0.4.0 and PostgreSQL do not wait.

Promise: the manual ("waits for no prepared transaction"), S147.
Cause: WaitForUnlistedWriters (writer_barrier.cc) calls WaitForEarlierHolders once per table. That function waits kExemptionDelay = 200 ms
for a prepared holder before it calls try_exempt, although this caller exempts every prepare, and it forgets the exemption for the next table.
--control commits the prepared transaction first.
"""
import sys
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

IS_CONTROL = "--control" in sys.argv
PARTITION_COUNT = 100

with open_database(24000) as connect:
    operator, writer = connect(), connect()
    execute_sql(operator, "CREATE TABLE postings (id int PRIMARY KEY) PARTITION BY HASH (id);" + "".join(
        f"CREATE TABLE postings{index} PARTITION OF postings FOR VALUES WITH (MODULUS {PARTITION_COUNT}, REMAINDER {index});"
        for index in range(PARTITION_COUNT)))
    execute_sql(writer, "BEGIN; INSERT INTO postings SELECT generate_series(1, 1000); PREPARE TRANSACTION 'settlement'")
    if IS_CONTROL:
        execute_sql(writer, "COMMIT PREPARED 'settlement'")
    execute_sql(writer, "BEGIN; INSERT INTO postings SELECT generate_series(1001, 2000)")
    commit_timer = threading.Timer(0.5, execute_sql, (writer, "COMMIT"))
    commit_timer.start()
    start_time = time.monotonic()
    result = try_sql(operator, "CREATE PUBLICATION capture FOR TABLE postings")
    duration_seconds = time.monotonic() - start_time
    commit_timer.join()
    check_equal("CREATE PUBLICATION (-1 is success)", result, -1)
    check_equal(f"duration_seconds={duration_seconds:.1f} is below 5, with a writer of 0.5 s", duration_seconds < 5, True)
exit_with_result()
