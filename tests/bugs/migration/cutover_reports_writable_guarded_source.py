# flags: long
"""After a switchover to a standby that was created after `start`, the guard refuses all writes. A failed cutover says "The source accepts writes".

Promise: O128 (the message says whether the source accepts writes).
Cause: HandleCutoverFailure reads only the state of the record. --control creates the standby before `start`.
"""
import time

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate
from standby_support import promote_standby, start_standby

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    if IS_CONTROL:
        start_standby(source)
        time.sleep(1.1)
    run_migrate("start", source, target)
    if not IS_CONTROL:
        start_standby(source)
    promote_standby(source)
    message = try_migrate("cutover", source, target, "--timeout=3").stderr
    check_equal("whether the source accepts writes", source.try_sql("INSERT INTO payments VALUES (1)") == 1, "The source accepts writes" in message)
exit_with_result()
