"""`start` refuses a row filter that the group cannot evaluate only after it has copied the whole schema and stored a record there.

Promise: docs/migration.md ("`start` checks both directions before it changes a side").
Cause: before CopySchema, CheckPublishedTable (src/cli/migration_checks.cc) evaluates the target's filter on the source, through
`side.schema.GetSide()`. --control uses a filter that the source refuses.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE accounts (id bigint PRIMARY KEY)")
    row_filter = "random() < 0.5" if IS_CONTROL else "hashint8(id) % 2 = 0"
    if try_migrate("start", source, target, "--table", f"accounts WHERE ({row_filter})").returncode != 0:
        check_equal("objects on the target after the refusal", target.execute_sql(
            "SELECT tablename FROM pg_tables WHERE schemaname = 'public' UNION ALL "
            "SELECT nspname FROM pg_namespace WHERE nspname = 'migration'"), [])
exit_with_result()
