# flags: long
"""CREATE PUBLICATION fails with 40P01 although no cycle exists: it waits only for an earlier writer, which waits for nobody.

Its transaction has updated a row, for which a later writer of the new member waits. Release 0.4.0 and PostgreSQL succeed.

Promise: the manual (it waits for the open transactions that have written a new member before it), S147.
Cause: WaitForEarlierHolders (connection_locks.cc) registers its wait with only the table and the modes, so the deadlock
detector also follows the holders that began after cutoff_time.
--control lets the later writer update another row.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

IS_CONTROL = "--control" in sys.argv

with open_database(24000) as connect, ThreadPoolExecutor() as executor:
    operator, earlier_writer, later_writer = connect(), connect(), connect()
    execute_sql(operator, """CREATE TABLE postings (id int PRIMARY KEY); CREATE TABLE tenants (id int PRIMARY KEY, version int);
        INSERT INTO tenants VALUES (1, 0), (2, 0)""")
    execute_sql(earlier_writer, "BEGIN; INSERT INTO postings VALUES (1)")
    creation = executor.submit(try_sql, operator, "BEGIN; UPDATE tenants SET version = 1 WHERE id = 1; CREATE PUBLICATION capture FOR TABLE postings; COMMIT")
    time.sleep(0.5)
    write = executor.submit(try_sql, later_writer, f"BEGIN; INSERT INTO postings VALUES (2); UPDATE tenants SET version = 2 WHERE id = {1 + IS_CONTROL}; COMMIT")
    time.sleep(2.5)
    execute_sql(earlier_writer, "COMMIT")
    check_equal("the results of the operator and the later writer (-1 is success)", (creation.result(), write.result()), (-1, -1))
exit_with_result()
