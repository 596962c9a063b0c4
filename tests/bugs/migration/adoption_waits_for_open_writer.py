# flags: long 0.4.0
"""A migration of release 0.4.0 has an open writer on its active side. The first step of the current release must end, and succeed after the writer.

Promise: O123.
Cause: the request for the lock of a trigger was repeated without a limit. --control has no writer.
"""
import os

import migration_support
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate, wait_until

for open_source, open_target in ((open_postgresql, open_group), (open_group, open_postgresql)):
    for options in ([], ["--table", "payments WHERE (id > 0)"]):
        with open_source() as source, open_target() as target:
            source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
            migration_support.EXECUTABLE = os.environ["TALLYDB_0_4_0"]
            run_migrate("start", source, target, *options)
            migration_support.EXECUTABLE = os.environ["TALLYDB"]
            with source.connect(autocommit=IS_CONTROL) as writer:
                writer.execute("INSERT INTO payments VALUES (1)")
                process = start_migrate("status", source, target)
                check_equal(f"whether status has ended, with {options=}", wait_until(lambda: process.poll() is not None), True)
                process.kill()
                print(process.communicate())
            run_migrate("cutover", source, target)
exit_with_result()
