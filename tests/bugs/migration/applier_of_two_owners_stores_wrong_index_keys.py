"""Two roles own the migrated tables. An index's function calls a helper in its owner's private schema, under an EXCEPTION clause. On
PostgreSQL 15 the applier catches 42501 and stores NULL keys. Each step succeeds; after the cutover a lookup misses rows, and the unique
index accepts a duplicate.

Promise: the target has the source's data and constraints; docs/migration.md (a function that needs another privilege stops the subscription).
Cause: FormatApplierGrants grants no membership for two owners, and nothing refuses or rebuilds such an index. --control has one owner.
A refusal passes if its remedy gives the right keys.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

with open_group() as source, open_postgresql() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE application; CREATE ROLE auditor")
    source.execute_sql(f"""GRANT CREATE ON SCHEMA public TO application, auditor; CREATE SCHEMA helpers AUTHORIZATION application;
        SET ROLE {"application" if IS_CONTROL else "auditor"}; CREATE TABLE reports (id int PRIMARY KEY); SET ROLE application;
        CREATE FUNCTION helpers.strip_prefix(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT substr($1, 3)';
        CREATE FUNCTION parse_reference(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
            'BEGIN RETURN helpers.strip_prefix($1)::int; EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
        CREATE TABLE payments (id int PRIMARY KEY, reference text); CREATE UNIQUE INDEX ON payments (parse_reference(reference));
        INSERT INTO payments SELECT id, 'R-' || id FROM generate_series(1, 5000) id""")
    result = try_migrate("start", source, target)
    if result.returncode != 0:
        assert not IS_CONTROL and "public.parse_reference" in result.stderr and "SECURITY DEFINER" in result.stderr, result.stderr
        check_equal("tables of the target after the refusal", target.execute_sql("SELECT FROM pg_tables WHERE tablename = 'payments'"), [])
        source.execute_sql("ALTER FUNCTION parse_reference SECURITY DEFINER")
    for step in ("start", "compare", "cutover"):
        run_migrate(step, source, target)
    target.execute_sql("ANALYZE payments")
    check_equal("lookup", target.execute_sql("SET ROLE application; SELECT id FROM payments WHERE parse_reference(reference) = 7"), [(7,)])
    check_equal("duplicate", str(target.try_sql("SET ROLE application; INSERT INTO payments VALUES (0, 'R-7')"))[:5], "23505")
exit_with_result()
