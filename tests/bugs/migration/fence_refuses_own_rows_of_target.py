# flags: open
"""A split into a group that has its own traffic: the source has REPLICA IDENTITY FULL, as the manual says, and the target's table has
its primary key. `start` exits with 0, and from then on every write of the target's own rows fails with 42703. A filter column with
the name of a PL/pgSQL variable (found, new, tg_op) gives 42702 for each write of the fenced side.

Promise: O132 (only the named rows are fenced), O129.
Cause: MigrationSide::FormatFenceFunction (src/cli/migration_side.cc) takes the columns from the fenced side's replica identity,
which only the cutover checks, and the function has no `#variable_conflict use_column`.
--control sets REPLICA IDENTITY FULL on the target too, and names the column is_found.
"""
from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, try_migrate

with open_group() as source, open_group() as target:
    for table_name, column_name, is_target_full in (("transfers", "debit_id", IS_CONTROL),
                                                    ("matches", "is_found" if IS_CONTROL else "found", True)):
        for side in (source, target):
            side.execute_sql(f"CREATE TABLE {table_name} (id int PRIMARY KEY, {column_name} int)")
            if side is source or is_target_full:
                side.execute_sql(f"ALTER TABLE {table_name} REPLICA IDENTITY FULL")
        source.execute_sql(f"INSERT INTO {table_name} SELECT id, id FROM generate_series(1, 200) id")
        try_migrate("start", source, target, "--name", table_name, "--existing-schema",
                    "--table", f"{table_name} WHERE ({column_name} > 100)")
        check_equal(f"insertion of a row of the target outside the filter on {column_name}",
                    target.try_sql(f"INSERT INTO {table_name} VALUES (1000, 5)"), 1)
exit_with_result()
