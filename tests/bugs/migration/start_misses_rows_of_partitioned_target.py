# flags: open
"""The source's table is plain, and that of a PostgreSQL target (--existing-schema) is partitioned. `start` does not see the target's
own rows, which it otherwise refuses. The script of an abandoning `finish` deletes them, and a cutover would merge them with the
source's. `compare` reports 0 rows on the subscriber, even if the sides are equal. A group as the target fails with 0A000 instead.

Promise: O125 (--existing-schema), O126, O131 (the script deletes the outdated copies of the migrated rows).
Cause: Subscribe (src/cli/migration_start.cc) and the comparison (migration_comparison.cc) send FormatMigratedRows of the source's
table, with ONLY, to the target. Only FindTables has the target's is_partitioned.
--control has a plain table on the target.
"""
from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

OPTIONS = ["--existing-schema", "--table", "payments"]

with open_group() as source, open_postgresql() as server:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY, amount int); INSERT INTO payments SELECT generate_series(1, 100), 1")
    for name, own_row_count in (("with_own_row", 1), ("without_own_row", 0)):
        target = server.create_database(name)
        target.execute_sql("CREATE TABLE payments (id int PRIMARY KEY, amount int)" + ("" if IS_CONTROL else
                           " PARTITION BY RANGE (id); CREATE TABLE payments_all PARTITION OF payments DEFAULT"))
        target.execute_sql(f"INSERT INTO payments SELECT 500, 7 LIMIT {own_row_count}")
        if try_migrate("start", source, target, "--name", name, *OPTIONS).returncode == 0:
            if own_row_count == 0:
                check_equal("exit code of compare with equal rows", try_migrate("compare", source, target, "--name", name).returncode, 0)
            target.run_script(run_migrate("finish", source, target, "--name", name).stdout).check_returncode()
        check_equal("the target's own rows", target.execute_sql("SELECT count(*) FROM payments WHERE id = 500"), [(own_row_count,)])
exit_with_result()
