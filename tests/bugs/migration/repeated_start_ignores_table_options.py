# flags: open
"""After a failed `migrate start`, a `start` with other --table options exits with 0 but moves the rows of the failed one.
`compare` and `cutover` succeed too, although the target lacks requested rows and the source still accepts their writes.

Promise: O123, O124, O129 (`start` copies the named rows; at most one side accepts writes).
Cause: MigrationSide::CreatePublication (src/cli/migration_side.cc) returns if a publication of that name exists, without
comparing it with `table_clauses`. Subscribe commits the publication before the schema copy, which fails here for a
missing role. --control omits the failed attempt.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

with open_postgresql() as source, open_group() as target:
    source.execute_sql("""CREATE ROLE application;
        CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE TABLE transfers (id int PRIMARY KEY, amount bigint);
        GRANT ALL ON accounts, transfers TO application;
        INSERT INTO accounts SELECT generate_series(1, 200), 100; INSERT INTO transfers SELECT generate_series(1, 500), 1""")
    if not IS_CONTROL:  # A trial with a few rows.
        assert try_migrate("start", source, target, "--table", "accounts WHERE (id <= 10)").returncode != 0
    target.execute_sql("CREATE ROLE application")
    if try_migrate("start", source, target).returncode == 0:  # The whole database.
        run_migrate("compare", source, target)
        run_migrate("cutover", source, target)
        check_equal("rows of the target", target.execute_sql(
            "SELECT (SELECT count(*) FROM accounts), (SELECT count(*) FROM transfers)"), [(200, 500)])
        insert_results = [side.try_sql("INSERT INTO transfers VALUES (501, 1)") for side in (source, target)]
        check_equal("sides that accept a transfer", insert_results.count(1), 1)
exit_with_result()
