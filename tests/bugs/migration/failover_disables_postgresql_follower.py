# flags: open
"""Any failover or restart of the group permanently disables the subscription of a PostgreSQL follower. The old side then gets no
later write, and `status`, `compare` and each repetition of the return fail. Unless an operator enables the subscription by hand
before the slot passes log_retention_size_mb, the return is lost. A `start` towards PostgreSQL cannot be repeated either.

Promise: O123, O130 (each step can be repeated after a failover; until `finish`, the old side has every later write).
Cause: ReverseDirection (src/cli/migration_cutover.cc) and Subscribe (src/cli/migration_start.cc) set `disable_on_error`.
PostgreSQL applies that to every error of its worker, including a lost connection. --control omits the SIGKILL.
"""
from migration_support import (IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate,
                               wait_until)

with open_postgresql() as postgresql, open_group(3) as group:
    postgresql.execute_sql("CREATE TABLE transfers (id int PRIMARY KEY)")
    run_migrate("start", postgresql, group)
    run_migrate("cutover", postgresql, group)
    group.execute_sql("INSERT INTO transfers VALUES (1)")
    assert wait_until(lambda: postgresql.execute_sql("TABLE transfers"))
    if not IS_CONTROL:
        primary = group.server.wait_for_primary()
        primary.kill()
        group.server.wait_for_primary([primary])
    group.execute_sql("INSERT INTO transfers VALUES (2)")
    wait_until(lambda: postgresql.execute_sql("SELECT FROM transfers WHERE id = 2"), 10)
    print(*(postgresql.server.directory / "server.log").read_text().splitlines()[-4:], sep="\n")
    check_equal("rows of the old side", postgresql.execute_sql("TABLE transfers ORDER BY id"), [(1,), (2,)])
    check_equal("exit code of the return", try_migrate("cutover", group, postgresql).returncode, 0)
exit_with_result()
