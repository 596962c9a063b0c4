# flags: open
"""`migrate compare` prints that the rows are equal although a stored generated column differs. The target computes it again:
with other letters than a source whose LC_CTYPE is C, or with a function that was replaced after the rows were written.

Promise: O126 (`compare` compares all rows and prints the ranges that differ).
Cause: RangeComparison (src/cli/migration_comparison.cc) reads SourceTable::column_names, which omits generated columns.
--control uses only ASCII letters and keeps the function.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

FUNCTION = "CREATE OR REPLACE FUNCTION compute_fee(bigint) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT $1 * {} / 100'"

with open_postgresql() as server, open_group() as target:
    source = server.create_database("wallets", "TEMPLATE template0 LC_CTYPE 'C' LC_COLLATE 'C'")
    source.execute_sql(f"""{FUNCTION.format(2)};
        CREATE TABLE transfers (id int PRIMARY KEY, payee text, amount bigint,
            payee_key text GENERATED ALWAYS AS (lower(payee)) STORED, fee bigint GENERATED ALWAYS AS (compute_fee(amount)) STORED);
        INSERT INTO transfers VALUES (1, '{"JOSE" if IS_CONTROL else "JOSÉ"}', 1000)""")
    if not IS_CONTROL:
        source.execute_sql(FUNCTION.format(3))
    if all(try_migrate(step, source, target).returncode == 0 for step in ("start", "compare")):
        check_equal("rows of the target", *(side.execute_sql("TABLE transfers") for side in (target, source)))
exit_with_result()
