# flags: long
"""PostgreSQL, the active side, restarts. `finish` compares the rows, and its script needs no operator. If it cannot compare them, it changes
nothing, and with --skip-comparison the script needs a confirmation.

Promise: O131; docs/migration.md (Finish).
Cause: only the rows distinguish a restart from the restore of a copy of the files. --control omits the last case.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

for stop_mode, has_open_transaction in [("fast", False), ("immediate", False)] + ([] if IS_CONTROL else [("fast", True)]):
    with open_group() as source, open_postgresql() as target:
        source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
        for step in ("start", "cutover"):
            run_migrate(step, source, target)
        target.execute_sql("INSERT INTO payments VALUES (1)")
        with target.server.stop_temporarily(stop_mode):
            pass
        target.execute_sql("INSERT INTO payments VALUES (2)")
        if has_open_transaction:
            with target.connect(autocommit=False) as connection:
                connection.execute("SELECT pg_current_xact_id()")
                check_equal("exit code without a comparison", try_migrate("finish", source, target, "--timeout=2").returncode, 1)
            run_migrate("status", source, target)
        result = source.run_script(run_migrate("finish", source, target, *["--skip-comparison"] * has_open_transaction).stdout)
        check_equal("whether the script is refused", "only copy of newer rows" in result.stderr, has_open_transaction)
        check_equal("whether the old side has rows", source.execute_sql("SELECT EXISTS (SELECT FROM payments)"), [(has_open_transaction,)])
exit_with_result()
