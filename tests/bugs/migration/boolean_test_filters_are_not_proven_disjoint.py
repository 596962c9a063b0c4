# flags: long
"""Two splits have the disjoint filters `is_foreign IS TRUE` and `is_foreign IS FALSE`. The second needs --assume-disjoint-filters.

Promise: O132.
Cause: ProveFiltersDisjoint treats such tests as independent expressions. --control compares the column with constants.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

OPERATOR = "=" if IS_CONTROL else "IS"

with open_group() as source, open_group() as first_target, open_group() as second_target:
    source.execute_sql("CREATE TABLE payments (id int, is_foreign boolean, PRIMARY KEY (id, is_foreign))")
    run_migrate("start", source, first_target, "--name", "first", "--table", f"payments WHERE (is_foreign {OPERATOR} TRUE)")
    for step in ("cutover", "finish"):
        run_migrate(step, source, first_target, "--name", "first")
    result = try_migrate("start", source, second_target, "--name", "second", "--table", f"payments WHERE (is_foreign {OPERATOR} FALSE)")
    check_equal("exit code of the second start", result.returncode, 0)
exit_with_result()
