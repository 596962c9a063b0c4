"""Two splits have the filters `((a OR b) IS NULL) IS TRUE` and `(a OR (b IS NULL)) IS NOT TRUE`, which the row (NULL, false) satisfies. The command
takes them for disjoint, and two groups accept that row.

Promise: O129; docs/migration.md (What is refused).
Cause: OverlapSearch identifies an operand by the text of DeparseExpression, which omits the parentheses around the argument of IS NULL.
--control gives the second filter an equivalent form with another text.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

FIRST_OPTIONS = ["--existing-schema", "--table", "accounts WHERE (((a OR b) IS NULL) IS TRUE)"]
SECOND_OPTIONS = ["--existing-schema", "--table", f"accounts WHERE (({'(b IS NULL) OR a' if IS_CONTROL else 'a OR (b IS NULL)'}) IS NOT TRUE)"]

with open_group() as source, open_group() as first, open_group() as second:
    for side in (source, first, second):
        side.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY, a boolean, b boolean); ALTER TABLE accounts REPLICA IDENTITY FULL")
    run_migrate("start", source, first, "--name", "first", *FIRST_OPTIONS)
    for step in ("cutover", "finish"):
        run_migrate(step, source, first, "--name", "first")
    result = try_migrate("start", source, second, "--name", "second", *SECOND_OPTIONS)
    if result.returncode == 0:
        run_migrate("cutover", source, second, "--name", "second")
        check_equal("groups that accept the row",
                    sum(side.try_sql("INSERT INTO accounts VALUES (1, NULL, false)") == 1 for side in (first, second)), 1)
    else:
        assert "--assume-disjoint-filters" in result.stderr, result.stderr
exit_with_result()
