# flags: long
"""Two splits have the disjoint filters `region = 1` and `region IS DISTINCT FROM 1`. The second needs --assume-disjoint-filters.

Promise: O132.
Cause: ProveFiltersDisjoint treats that test as an independent expression. --control uses the operator <>.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

OPERATOR = "<>" if IS_CONTROL else "IS DISTINCT FROM"

with open_group() as source, open_group() as first_target, open_group() as second_target:
    source.execute_sql("CREATE TABLE payments (id int, region int, PRIMARY KEY (id, region))")
    run_migrate("start", source, first_target, "--name", "first", "--table", "payments WHERE (region = 1)")
    for step in ("cutover", "finish"):
        run_migrate(step, source, first_target, "--name", "first")
    result = try_migrate("start", source, second_target, "--name", "second", "--table", f"payments WHERE (region {OPERATOR} 1)")
    assert result.returncode == 0 or "--assume-disjoint-filters" in result.stderr, result.stderr
    check_equal("exit code of the second start", result.returncode, 0)
exit_with_result()
