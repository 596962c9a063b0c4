# flags: long 0.4.0
"""Release 0.4.0 has moved a database to a group whose key is `bigint` instead of `integer`. The current `migrate` refuses the return. It also
refuses the first cutover of such a migration from a group to PostgreSQL.

Promise: O130; CHANGELOG.md ("A running migration continues"); docs/migration.md (a column of the target can be a wider integer).
Cause: AdoptDirection (src/cli/migration_pairing.cc) guesses is_origin from the kind of the follower, and CheckColumns then requires that the
original side has the wider type. --control uses the current `migrate` for every step.
"""
import os

import migration_support
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

with open_group() as source, open_group() as target:
    source.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
    target.execute_sql("CREATE TABLE accounts (id bigint PRIMARY KEY)")
    migration_support.EXECUTABLE = os.environ["TALLYDB" if IS_CONTROL else "TALLYDB_0_4_0"]
    run_migrate("start", source, target, "--existing-schema")
    run_migrate("cutover", source, target)
    migration_support.EXECUTABLE = os.environ["TALLYDB"]
    check_equal("errors of the return", try_migrate("cutover", target, source).stderr.partition("error:")[2], "")
exit_with_result()
