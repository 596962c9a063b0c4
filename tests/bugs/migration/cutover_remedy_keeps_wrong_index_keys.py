"""Two roles own the migrated tables. During the migration, both sides get an index whose function catches a missing privilege, so PostgreSQL 15's
applier stores NULL keys. `cutover` refuses the function. After the printed remedy it succeeds, but a lookup misses rows and the unique index
accepts a duplicate.

Promise: the target has the source's data and constraints; docs/migration.md (what is refused).
Cause: the remedies of CheckCatchingFunctions rebuild no index, and its message names no REINDEX. --control applies the remedy before the writes.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

with open_group() as source, open_postgresql() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE application; CREATE ROLE auditor")
    source.execute_sql("""GRANT CREATE ON SCHEMA public TO application, auditor; CREATE SCHEMA helpers AUTHORIZATION application;
        SET ROLE auditor; CREATE TABLE reports (id int PRIMARY KEY); SET ROLE application;
        CREATE FUNCTION helpers.strip_prefix(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT substr($1, 3)';
        CREATE FUNCTION parse_reference(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
            'BEGIN RETURN helpers.strip_prefix($1)::int; EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
        CREATE TABLE payments (id int PRIMARY KEY, reference text)""")
    run_migrate("start", source, target)
    for side in (target, source):
        if IS_CONTROL:
            side.execute_sql("ALTER FUNCTION parse_reference SECURITY DEFINER")
        side.execute_sql("CREATE UNIQUE INDEX ON payments (parse_reference(reference))")
    source.execute_sql("INSERT INTO payments SELECT id, 'R-' || id FROM generate_series(1, 5000) id")
    try_migrate("compare", source, target)
    result = try_migrate("cutover", source, target)
    if result.returncode != 0:
        assert not IS_CONTROL and "SECURITY DEFINER" in result.stderr, result.stderr
        for side in (target, source):
            side.execute_sql("ALTER FUNCTION parse_reference SECURITY DEFINER")
        if "REINDEX" in result.stderr:
            target.execute_sql("REINDEX TABLE payments")
        run_migrate("cutover", source, target)
    target.execute_sql("ANALYZE payments")
    check_equal("lookup", target.execute_sql("SET ROLE application; SELECT id FROM payments WHERE parse_reference(reference) = 7"), [(7,)])
    check_equal("duplicate", str(target.try_sql("SET ROLE application; INSERT INTO payments VALUES (0, 'R-7')"))[:5], "23505")
exit_with_result()
