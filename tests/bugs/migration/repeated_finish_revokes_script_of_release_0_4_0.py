# flags: 0.4.0
"""Release 0.4.0 has started a migration to PostgreSQL and cut over. The current `finish` verifies the rows. The application writes, and the
operator repeats `finish`, as is required after 5 minutes. It reports that the old side can have newer rows, and revokes the script.

Promise: "A repeated finish keeps a successful result, unless the active side has been restored to before it" (docs/migration.md).
Cause: IsVerificationCurrent expects that the removal of the migration's role has rewritten pg_database, but 0.4.0 has granted nothing there.
--control uses the current executable for all steps.
"""
import os

import migration_support
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_group() as source, open_postgresql() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
    migration_support.EXECUTABLE = os.environ["TALLYDB" if IS_CONTROL else "TALLYDB_0_4_0"]
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    migration_support.EXECUTABLE = os.environ["TALLYDB"]
    assert "has the current rows" in run_migrate("finish", source, target).stdout
    target.execute_sql("INSERT INTO payments VALUES (2)")
    script = run_migrate("finish", source, target).stdout
    check_equal("error of the script", source.run_script(script).stderr, "")
exit_with_result()
