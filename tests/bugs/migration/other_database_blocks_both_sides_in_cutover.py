# flags: open
"""A prepared or long writing transaction in another database of a PostgreSQL target stops a cutover after its point of no
return. Both sides refuse writes for as long as it is open. The command ignores --timeout, waits for 60 s, and neither
`finish` nor the opposite cutover can lift a fence. Both sides also stay fenced if the target has wal_level = replica, or if
another of its databases has the reverse slot of a migration with the same (default) name.

Promise: O127, O128 (a cutover does not continue while it sees a prepared transaction; a repetition completes it).
Cause: ReverseDirection (src/cli/migration_cutover.cc) creates the reverse slot only after both sides are fenced and the
subscription is dropped. That creation waits for every transaction of the target's server, which no step checks:
WaitUntilWritersStop reads only the source. --control omits the prepared transaction.
"""
import time

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate

with open_postgresql() as postgresql, open_group() as group:
    postgresql.execute_sql("CREATE TABLE transfers (id int PRIMARY KEY)")
    other_database = postgresql.create_database("billing")
    other_database.execute_sql("CREATE TABLE invoices (id int)")
    run_migrate("start", postgresql, group)
    run_migrate("cutover", postgresql, group)
    if not IS_CONTROL:
        other_database.execute_sql("BEGIN; INSERT INTO invoices VALUES (1); PREPARE TRANSACTION 'invoice'")
    process = start_migrate("cutover", group, postgresql, "--timeout", "3")
    deadline = time.monotonic() + 20
    while process.poll() is None and time.monotonic() < deadline:
        time.sleep(0.1)
    print("exit code of the return:", process.poll())
    insert_results = [side.try_sql("INSERT INTO transfers VALUES (1)") for side in (group, postgresql)]
    check_equal("sides that accept a write after the return, or 20 s after its start", insert_results.count(1), 1)
    process.kill()
exit_with_result()
