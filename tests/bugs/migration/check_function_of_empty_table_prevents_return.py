# flags: long
"""The CHECK of an empty table calls a function that calls another one without a schema. `start` and `cutover` from PostgreSQL succeed.
The first write on the group stops the reverse subscription, and the return fails.

Promise: `start` checks both directions; the old side has every later write, and a cutover returns to it (O130).
Cause: CheckApplierExpressions (src/cli/migration_functions.cc) evaluates an expression only for a sample row.
--control gives the function its own search_path.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

with open_postgresql() as source, open_group() as target:
    source.execute_sql(f"""
        CREATE FUNCTION compute_checksum(number bigint) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT number % 97';
        CREATE FUNCTION is_valid_number(number bigint) RETURNS boolean IMMUTABLE LANGUAGE plpgsql
            {'SET search_path = public' if IS_CONTROL else ''} AS 'BEGIN RETURN compute_checksum(number) = 1; END';
        CREATE TABLE accounts (number bigint PRIMARY KEY CHECK (is_valid_number(number)))""")
    if try_migrate("start", source, target).returncode == 0:
        run_migrate("cutover", source, target)
        target.execute_sql("INSERT INTO accounts VALUES (195)")
        check_equal("exit code of the return", try_migrate("cutover", target, source, "--timeout", "8").returncode, 0)
exit_with_result()
