# flags: long
"""A role without any grant fills the node's memory with pg_export_snapshot(), and it stays full after its sessions have ended.

Each statement fails with 53200, but nothing is released, and each repetition adds about 25 MB, also beyond the bound.
The administrator's CREATE TABLE then fails with 53200, until a restart, or until further exports have doubled their number.

Promise: C66 (private memory stays within 1.25 times memory_budget_mb plus 64 MB).
Cause: ExportedSnapshots::AddSnapshot (src/transaction/exported_snapshots.cc) erases expired entries only when the map has
doubled, and each weak_ptr keeps the block of make_shared. A transaction can export any number of snapshots.
A limit on that number passes. --control calls clock_timestamp() instead.
"""
import time

from access_controls_support import IS_CONTROL, PASSWORD, execute_checked, exit_with_failures, open_session, run_group

BUDGET_MB = 256
BOUND_MB = BUDGET_MB * 5 // 4 + 64
CALL = "clock_timestamp()" if IS_CONTROL else "pg_export_snapshot()"

with run_group(memory_budget_mb=BUDGET_MB, max_message_size_mb=10) as group:
    administrator = open_session(group)
    execute_checked(administrator, f"CREATE USER reporter PASSWORD '{PASSWORD}'")
    for _ in range(6):
        session = open_session(group, "reporter")
        session.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count({CALL}) FROM generate_series(1, 3000000)", timeout_seconds=60)
        session.close()
        time.sleep(1)
        if group.nodes[0].get_memory_mb("RssAnon") > BOUND_MB:
            break
    time.sleep(10)
    memory_mb, result = group.nodes[0].get_memory_mb("RssAnon"), administrator.execute("CREATE TABLE accounts (id integer)")
print(f"{memory_mb=}")
exit_with_failures([f"without a session of that role, private memory is {memory_mb} MB; the bound is {BOUND_MB} MB"] * (memory_mb > BOUND_MB)
                   + [f"CREATE TABLE: {result}"] * bool(result.sqlstate))
