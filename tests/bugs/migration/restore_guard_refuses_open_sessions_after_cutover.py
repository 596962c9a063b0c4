# flags: long
"""PostgreSQL follows in a split, and switches over to a standby that was created after `start`. A pooled session writes a row outside the filter.
After a successful cutover to that server, each write of the session fails with 25006 ("restored from a backup"), although the slot exists.

Promise: O128, O130 (after a cutover, the target accepts writes).
Cause: is_restored() is IMMUTABLE, so the session keeps the result from when the follower had no slot. --control creates the standby before `start`.
"""
import time

import psycopg

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from standby_support import promote_standby, start_standby

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    if IS_CONTROL:
        start_standby(source)
        time.sleep(1.1)
    run_migrate("start", source, target, "--table=payments WHERE (id > 100)")
    run_migrate("cutover", source, target)
    if not IS_CONTROL:
        start_standby(source)
    promote_standby(source)
    with source.connect() as connection:
        connection.execute("INSERT INTO payments VALUES (1)")
        run_migrate("cutover", target, source)
        check_equal("write of a new session", source.try_sql("INSERT INTO payments VALUES (102)"), 1)
        for row_id in (2, 101):
            try:
                result = connection.execute(f"INSERT INTO payments VALUES ({row_id})").rowcount
            except psycopg.Error as error:
                result = str(error)
            check_equal(f"write of row {row_id} in the open session", result, 1)
exit_with_result()
