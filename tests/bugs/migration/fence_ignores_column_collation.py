"""A group is split by a filter with `lower` on a column with COLLATE "C". The copy and the stream use that collation, but the fence of a group
does not. So both groups accept writes to a moved row, before and after the cutover.

Promise: O129 (at most one side accepts writes); docs/sql-types.md (`lower` knows only ASCII with COLLATE "C").
Cause: in PL/pgSQL, the fields of NEW and OLD lack the collation of their columns, and
FormatFenceFunction (src/cli/migration_fence.cc) evaluates the filter on them. --control writes the collation in the filter.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

COLUMN = 'holder COLLATE "C"' if IS_CONTROL else "holder"
WITHDRAWAL = "UPDATE accounts SET balance = balance - 100 WHERE holder = 'Émile'"

with open_group() as source, open_group() as target:
    source.execute_sql("""CREATE TABLE accounts (holder text COLLATE "C" PRIMARY KEY, balance int);
        INSERT INTO accounts VALUES ('Émile', 100), ('Zoe', 100)""")
    run_migrate("start", source, target, "--table", f"accounts WHERE (lower({COLUMN}) < 'à')")
    run_migrate("cutover", source, target)
    check_equal("results of a withdrawal on the source and the target", [str(side.try_sql(WITHDRAWAL))[:5] for side in (source, target)], ["25006", "1"])
exit_with_result()
