# flags: open
"""During a migration, the source widens an amount from numeric(18,2) to numeric(18,4). The subscription silently rounds each later
amount, and `cutover`, which promises to refuse different columns, exits with 0. The target then has 1.23 for an acknowledged 1.2345.
A target of --existing-schema with another scale, or with timestamp for timestamptz, has the same result. Only `compare` notices.

Promise: O127 (`cutover` refuses different tables or columns), O128.
Cause: CheckTablesMatch (src/cli/migration_cutover.cc) compares only the names of the columns.
--control also widens the column of the target.
"""
from decimal import Decimal

from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE fees (id int PRIMARY KEY, amount numeric(18,2))")
    run_migrate("start", source, target)
    for side in (target, source) if IS_CONTROL else (source,):
        side.execute_sql("ALTER TABLE fees ALTER amount TYPE numeric(18,4)")
    source.execute_sql("INSERT INTO fees VALUES (1, 1.2345), (2, 0.0049)")
    result = try_migrate("cutover", source, target)
    assert result.returncode == 0 or not IS_CONTROL, result.stderr
    writable_side = target if result.returncode == 0 else source
    check_equal("amounts on the side that accepts writes", writable_side.execute_sql("SELECT amount FROM fees ORDER BY id"),
                [(Decimal("1.2345"),), (Decimal("0.0049"),)])
exit_with_result()
