# flags: long
"""Tenants move one at a time between the same two groups. Each cutover doubles the increment of the shared sequence again, although the
two series are already disjoint. After 16 moves, a `serial` column has about 32,000 ids left instead of a billion, and then every insert
fails with 2200H on both groups. No step warns. Release 0.4.0 did not change the increment.

Promise: what the manual promises works (O132). It documents one doubling, but not that it accumulates.
Cause: DivideSequence (src/cli/migration_sequences.cc) recognizes divided sequences only by the record of the current migration. It does
not test whether the increments are equal and the values differ modulo that increment. --control moves the 16 tenants in one migration.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

SCHEMA = "CREATE TABLE transfers (tenant int, id serial, PRIMARY KEY (tenant, id))"

with open_group() as source, open_group() as target:
    target.execute_sql(SCHEMA)
    source.execute_sql(f"{SCHEMA}; INSERT INTO transfers (tenant) SELECT generate_series(0, 16)")
    for row_filter in ["tenant > 0"] if IS_CONTROL else [f"tenant = {tenant}" for tenant in range(1, 17)]:
        run_migrate("start", source, target, "--existing-schema", "--table", f"transfers WHERE ({row_filter})")
        run_migrate("cutover", source, target)
        assert source.run_script(run_migrate("finish", source, target).stdout).returncode == 0
    for side, tenant in [(source, 0), (target, 1)]:
        check_equal("inserted rows", side.try_sql(f"INSERT INTO transfers (tenant) SELECT {tenant} FROM generate_series(1, 40000)"), 40000)
exit_with_result()
