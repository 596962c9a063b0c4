# flags: long
"""`start` refuses an empty table if PostgreSQL's apply worker could not resolve a name in one of its functions, and accepts the others.

Promise: `start` checks both directions; the old side has every later write, and a cutover returns to it (O130).
Cause: CheckApplierExpressions (src/cli/migration_functions.cc) evaluates an expression only for a sample row.
--control omits the refused schemas.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

FUNCTIONS = """CREATE TABLE limits (id int PRIMARY KEY); CREATE TYPE color AS ENUM ('red');
    CREATE FUNCTION get_digit(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n % 10';
    CREATE FUNCTION abs(n bool) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
    CREATE FUNCTION call_digit(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT get_digit(n)';
    CREATE FUNCTION call_with_path(n int) RETURNS int IMMUTABLE LANGUAGE sql SET search_path = public AS 'SELECT call_digit(n)';
    CREATE FUNCTION compute(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN {}; END$$;"""
CHECK = "CREATE TABLE t (id int PRIMARY KEY CHECK (compute(id) > 0))"
REFUSED_CASES = [
    ("public.call_digit(n)", CHECK), ("(SELECT count(*) FROM limits)", CHECK), ("length('red'::color::text)", CHECK),
    ("get_digit(n)", "CREATE DOMAIN code AS int CHECK (compute(VALUE) > 0); CREATE TABLE t (id code PRIMARY KEY)"),
    ("get_digit(n)", "CREATE DOMAIN code AS int CHECK (compute(VALUE) > 0); CREATE DOMAIN outer_code AS code; "
                     "CREATE TABLE t (id int PRIMARY KEY, codes outer_code[])"),
    ("get_digit(n)", "CREATE TABLE t (id int PRIMARY KEY); CREATE INDEX ON t (compute(id))"),
    ("get_digit(n)", "CREATE TABLE t (id int PRIMARY KEY, digit int GENERATED ALWAYS AS (compute(id)) STORED)")]
ACCEPTED_CASES = [
    ("public.get_digit(n) + abs(n) + public.call_with_path(n) /* get_digit(n) */ + length('get_digit(n)')", CHECK),
    ("(WITH limits AS (SELECT 1) SELECT count(*) FROM limits) + (SELECT count(*) FROM public.limits)", CHECK),
    ("get_digit(n)", "CREATE TABLE t (id int PRIMARY KEY DEFAULT compute(1))")]

with open_postgresql() as postgresql, open_group() as group:
    for index, (expression, table) in enumerate(ACCEPTED_CASES + ([] if IS_CONTROL else REFUSED_CASES)):
        for source, target in [(postgresql, group), (group, postgresql)]:
            source.execute_sql(FUNCTIONS.format(expression) + table)
            result = try_migrate("start", source, target)
            check_equal(f"refusal of {expression} in {table}", (result.returncode, "SET search_path" in result.stderr),
                        (0, False) if index < len(ACCEPTED_CASES) else (1, True))
            target.run_script(try_migrate("finish", source, target).stdout)
            for side in (source, target):
                side.execute_sql("""DROP TABLE IF EXISTS t, limits; DROP TYPE IF EXISTS color; DROP DOMAIN IF EXISTS outer_code, code;
                    DROP FUNCTION IF EXISTS compute, call_with_path, call_digit, get_digit, abs(bool)""")
exit_with_result()
