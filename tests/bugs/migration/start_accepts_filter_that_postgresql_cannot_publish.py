"""A split from a group into PostgreSQL has a filter with a cast to text. `start` copies the rows and exits with 0, but each cutover fails with
"invalid publication WHERE expression", and the copy must be abandoned.

Promise: docs/migration.md ("`start` checks both directions before it changes a side").
Cause: CheckRowFilter (src/cli/migration_checks.cc) tries the filter on the target as a CHECK, and only the cutover creates the target's publication.
--control has no cast.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_group() as source, open_postgresql() as target:
    source.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY)")
    if try_migrate("start", source, target, "--table", f"accounts WHERE ({'id > 0' if IS_CONTROL else 'length(id::text) > 3'})").returncode == 0:
        check_equal("exit code of the cutover", try_migrate("cutover", source, target).returncode, 0)
exit_with_result()
