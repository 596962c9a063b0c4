# flags: long
"""Two splits of one source have overlapping filters, but no row satisfies both yet. Both cutovers exit with 0, and two groups then accept
an account with the same key.

Promise: at most one side accepts the writes of a row (O129).
Cause: CheckOtherMigrations (src/cli/migration_checks.cc) detects an overlap only by a stored row. --control stores such a row.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

INSERT = "INSERT INTO accounts VALUES (200, 100)"

with open_group() as source, open_group() as first, open_group() as second:
    source.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (50, 1), (150, 1), (250, 1)")
    if IS_CONTROL:
        source.execute_sql("INSERT INTO accounts VALUES (201, 1)")
    run_migrate("start", source, first, "--name", "upper", "--table", "accounts WHERE (id >= 200)")
    for step in ("cutover", "finish"):
        run_migrate(step, source, first, "--name", "upper")
    results = []
    if (try_migrate("start", source, second, "--name", "middle", "--table", "accounts WHERE (id BETWEEN 100 AND 210)").returncode == 0
            and try_migrate("cutover", source, second, "--name", "middle").returncode == 0):
        results.append(second.try_sql(INSERT))
    results.append(first.try_sql(INSERT))
    check_equal("groups that have created account 200", results.count(1), 1)
exit_with_result()
