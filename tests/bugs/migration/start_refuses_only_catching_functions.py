"""Two roles own the tables of a PostgreSQL 15 source. `start` refuses a generated column only if it can get and catch 42501, and no index.

Promise: docs/migration.md (What is refused).
Cause: after a cutover, the applier role lacks the privileges of the owners. --control has only the accepted case.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

REFUSED_CHANGES = {
    "ALTER TABLE payments ADD added int GENERATED ALWAYS AS (parse(reference)) STORED": "ALTER TABLE payments DROP added",
    "ALTER TABLE payments ADD added int GENERATED ALWAYS AS (call_parse(reference)) STORED": "ALTER TABLE payments DROP added",
}

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE application; CREATE ROLE auditor")
    source.execute_sql("""GRANT CREATE ON SCHEMA public TO application, auditor; SET ROLE auditor; CREATE TABLE reports (id int PRIMARY KEY);
        SET ROLE application; CREATE TABLE payments (id int PRIMARY KEY, reference text);
        CREATE FUNCTION try_cast(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::int; EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
        CREATE FUNCTION parse(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
            'BEGIN RETURN public.try_cast($1); EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
        CREATE FUNCTION call_parse(text) RETURNS int IMMUTABLE LANGUAGE sql SET search_path = public AS 'SELECT parse($1)';
        CREATE FUNCTION parse_digits(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
            'BEGIN RETURN public.try_cast($1); EXCEPTION WHEN invalid_text_representation THEN RETURN NULL; END';
        ALTER TABLE payments ADD digits int GENERATED ALWAYS AS (parse_digits(reference)) STORED;
        CREATE INDEX ON payments (call_parse(reference))""")
    for change, reversal in ({} if IS_CONTROL else REFUSED_CHANGES).items():
        source.execute_sql(change)
        check_equal(f"whether start refuses {change}", "public.parse" in try_migrate("start", source, target).stderr, True)
        source.execute_sql(reversal)
    check_equal("exit code of start with handlers that cannot get 42501", try_migrate("start", source, target).returncode, 0)
exit_with_result()
