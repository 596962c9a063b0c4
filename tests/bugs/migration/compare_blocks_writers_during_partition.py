# flags: long
"""After the cutover, the old PostgreSQL server becomes unreachable while `compare` takes its table locks on the active group. All writers of
the group then wait until the command's query to PostgreSQL times out.

Promise: O126 (with PostgreSQL as the follower, `compare` blocks the other side's writers for up to 2 s).
Cause: TakeSnapshotsWhileLocked (src/cli/migration_comparison.cc) checks its deadline only between queries, and the connections have the default
response timeout. No timeout of the locking session releases the locks. An open writer only selects the moment. --control drops no packets.
"""
import subprocess
import time

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate, wait_until

INSERTION = "INSERT INTO payments (amount) VALUES (1)"

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE payments (id bigserial PRIMARY KEY, amount int)")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    with target.connect(autocommit=False) as writer:
        writer.execute(INSERTION)
        process = start_migrate("compare", source, target, "--timeout", "5")
        assert wait_until(lambda: target.execute_sql("SELECT FROM pg_locks WHERE mode = 'ShareLock' AND NOT granted"))
        if not IS_CONTROL:
            subprocess.run(["nft", "-f", "-"], check=True, text=True, input=(
                f"table inet faults {{ chain input {{ type filter hook input priority 0; tcp dport {source.server.port} drop; }}; }}\n"))
    start_time = time.monotonic()
    result = target.try_sql(f"SET lock_timeout = '10s'; {INSERTION}")
    check_equal(f"result of a payment after {time.monotonic() - start_time:.1f} s", result, 1)
    process.kill()
exit_with_result()
