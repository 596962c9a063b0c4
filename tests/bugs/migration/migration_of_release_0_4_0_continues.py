# flags: long 0.4.0
"""A migration that the `migrate` of release 0.4.0 has begun continues with the current one, from each state in which that can stop.

Promise: O123, O129, O130, and that an upgrade loses nothing.
That release stored only a state, so the current one has to derive the record once. The servers of the first case also run 0.4.0
until the migration has been cut over. A TRUNCATE that it has not replicated must stop the next cutover.
"""
import os

import migration_support
from migration_support import check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate, wait_until

CURRENT_EXECUTABLE, OLD_EXECUTABLE = os.environ["TALLYDB"], os.environ["TALLYDB_0_4_0"]
SCHEMA = """CREATE TABLE transfers (id bigserial, account_id int, PRIMARY KEY (id, account_id)) PARTITION BY LIST (account_id);
    CREATE TABLE all_transfers PARTITION OF transfers DEFAULT; INSERT INTO transfers (account_id) VALUES (1), (200)"""
INSERTION = "INSERT INTO transfers (account_id) VALUES (200)"
QUERY = "SELECT id FROM transfers WHERE account_id = 200 ORDER BY id"
SPLIT = ["--table", "transfers WHERE (account_id > 100)"]
DROP_SUBSCRIPTION = "DROP SUBSCRIPTION migration"


def run_old_migrate(*arguments):
    migration_support.EXECUTABLE = OLD_EXECUTABLE
    run_migrate(*arguments)
    migration_support.EXECUTABLE = CURRENT_EXECUTABLE


def set_old_state(side, state):
    action = "DISABLE" if state == "active" else "ENABLE"
    side.execute_sql(f"COMMENT ON SCHEMA migration IS '{state}'; ALTER TABLE transfers {action} TRIGGER USER; "
                     f"ALTER TABLE all_transfers {action} TRIGGER USER")


def check_moves(description, active, follower, expected_count):
    """Cuts over, returns and finishes."""
    for _ in range(2):
        run_migrate("cutover", active, follower)
        active, follower, expected_count = follower, active, expected_count + 1
        # The follower is first: its insertion fails with 23505 instead once it has received the same id.
        check_equal(f"{description}: insertions", [str(side.try_sql(INSERTION))[:5] for side in (follower, active)], ["25006", "1"])
        wait_until(lambda: len(follower.execute_sql(QUERY)) == expected_count)
        check_equal(f"{description}: distinct ids", [len(set(side.execute_sql(QUERY))) for side in (active, follower)], [expected_count] * 2)
    follower.run_script(run_migrate("finish", active, follower).stdout).check_returncode()
    check_equal(f"{description}: slots", [side.execute_sql("TABLE pg_replication_slots") for side in (active, follower)], [[], []])


migration_support.EXECUTABLE = OLD_EXECUTABLE
with open_postgresql() as source, open_group() as target:
    source.execute_sql(SCHEMA)
    for step in ("start", "cutover"):
        run_old_migrate(step, source, target)
    target.execute_sql(INSERTION)
    target.server.stop()
    target.server.executable = CURRENT_EXECUTABLE
    target.server.start()
    target.execute_sql(INSERTION)
    check_equal("direction", run_migrate("status", source, target).stdout.splitlines()[0], "The source follows the target.")
    check_moves("upgraded group", target, source, 3)

for options in ([], SPLIT):
    for stage in ("following", "returned", "fenced", "synchronized", "unsubscribed", "reversed"):
        with open_group() if options else open_postgresql() as source, open_group() as target:
            source.execute_sql(SCHEMA)
            run_old_migrate("start", source, target, *options)
            if stage != "following":
                run_old_migrate("cutover", source, target)
            if stage in ("returned", "fenced", "synchronized"):
                run_old_migrate("cutover", target, source)
            if stage in ("fenced", "synchronized"):
                set_old_state(source, "passive")
            if stage in ("synchronized", "unsubscribed", "reversed"):
                set_old_state(target, "synchronized")
            if stage == "unsubscribed":
                source.execute_sql(DROP_SUBSCRIPTION)
            if stage == "following":
                run_migrate("start", source, target, *options)
            check_moves(f"{stage=} {options=}", source, target, 1)

with open_group() as source, open_group() as target:
    source.execute_sql(SCHEMA)
    run_old_migrate("start", source, target, "--table", "transfers")
    source.execute_sql("TRUNCATE all_transfers")
    check_equal("cutover after a lost TRUNCATE", "the sides differ" in try_migrate("cutover", source, target).stderr, True)
    check_equal("insertion on the source", source.try_sql(INSERTION), 1)
    # Only the target has the truncated rows, so their deletion needs the confirmation.
    script = run_migrate("finish", source, target).stdout
    check_equal("whether the script is refused", "only copy of newer rows" in target.run_script(script).stderr, True)
    target.run_script("\n".join(line for line in script.splitlines() if "only copy of newer rows" not in line)).check_returncode()

with open_group() as source, open_group() as target:
    source.execute_sql(SCHEMA)
    for step in ("start", "cutover", "finish"):
        run_old_migrate(step, source, target)
    check_equal("repeated finish", "release 0.4.0" in try_migrate("finish", source, target).stderr, True)
    check_equal("insertions", [str(side.try_sql(INSERTION))[:5] for side in (target, source)], ["1", "25006"])
exit_with_result()
