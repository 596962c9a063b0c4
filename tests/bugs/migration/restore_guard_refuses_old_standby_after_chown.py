# flags: long
"""A standby precedes the migration. After `start`, `chown -R` runs on its files with the same owner, as Kubernetes' fsGroup and many start
scripts do. After a switchover, which loses nothing and precedes any cutover, the production database refuses all writes.

Promise: docs/migration.md (only a standby that was created after `start` refuses writes).
Cause: is_restored() uses the ctime of backup_label.old, which chown, chmod and a hard link renew. --control omits the chown.
"""
import subprocess
import time

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from standby_support import promote_standby, start_standby

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    start_standby(source)
    time.sleep(1.1)
    run_migrate("start", source, target)
    if not IS_CONTROL:
        subprocess.run(["chown", "-R", "nobody", source.server.directory / "standby"], check=True)
    promote_standby(source)
    check_equal("write after the switchover", source.try_sql("INSERT INTO payments VALUES (1)"), 1)
exit_with_result()
