# flags: open
"""A partitioned PostgreSQL table has a primary key on each partition, and REPLICA IDENTITY FULL on its root, as `migrate start`
demands. During a migration with --table, a DELETE of (1, 'eu') deletes (1, 'us') on the target, and keeps (1, 'eu'). The
subscription stays `streaming`, and `cutover` exits with 0. Without such an id in the default partition, the subscription fails.

Promise: S155, O123, O128.
Cause: PostgreSQL marks every column of the root as identity, but sends only the partition's key, and NULL for the other columns.
CompiledTable::LockOldRow (src/sql/session/apply/table_applier.cc) routes by that NULL, and RowFinder::LockRow then compares only
the unique key. MigrationSide::CheckTableCanBePublished accepts a partition whose identity lacks columns of its root's.
--control also sets REPLICA IDENTITY FULL on the partitions.
"""
from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

QUERY = "SELECT id, region, balance FROM accounts ORDER BY 1, 2"

with open_postgresql() as source, open_group() as target:
    source.execute_sql("""
        CREATE TABLE accounts (id int NOT NULL, region text COLLATE "C" NOT NULL, balance int) PARTITION BY LIST (region);
        CREATE TABLE accounts_eu PARTITION OF accounts (PRIMARY KEY (id)) FOR VALUES IN ('eu');
        CREATE TABLE accounts_other PARTITION OF accounts (PRIMARY KEY (id)) DEFAULT;
        ALTER TABLE accounts REPLICA IDENTITY FULL;
        INSERT INTO accounts VALUES (1, 'eu', 0), (1, 'us', 500)""")
    if IS_CONTROL:
        source.execute_sql("ALTER TABLE accounts_eu REPLICA IDENTITY FULL; ALTER TABLE accounts_other REPLICA IDENTITY FULL")
    result = try_migrate("start", source, target, "--table", "accounts")
    if result.returncode != 0:
        assert not IS_CONTROL and "identity" in result.stderr.lower(), result.stderr
        exit_with_result()
    source.execute_sql("DELETE FROM accounts WHERE id = 1 AND region = 'eu'")
    result = try_migrate("cutover", source, target)
    assert result.returncode == 0 or not IS_CONTROL, result.stderr
    if result.returncode == 0:
        check_equal("rows of the target after the cutover", target.execute_sql(QUERY), [(1, "us", 500)])
exit_with_result()
