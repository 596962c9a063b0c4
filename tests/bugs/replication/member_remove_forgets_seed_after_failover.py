# flags: long
"""`member remove` takes a healthy full voter while a replacement votes without the tables, so two of the four copies remain.

Trigger: the replacement is stopped during its seed, and the primary changes before the command.
Promise: replication.md: until the seed ends, "the `member` commands refuse to remove or demote a responding full voter".
Cause: CheckNoCopyLeavesDuringSeed needs is_rebuilding from a response. A new primary has none, and counts the silent voter as a copy.
--control keeps the primary, which refuses the removal.
"""
import os
import shutil
import signal
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until

SETTINGS = ["log_segment_size_mb=1", "log_retention_size_mb=4", "engine_sync_interval_ms=500", "seed_rate_mb_per_second=1"]

with open_group(4, SETTINGS) as group:
    primary, next_primary, healthy_node, erased_node = group.nodes
    group.promote_node(primary)
    connection = group.connect([primary])
    execute_sql(connection, "CREATE TABLE payments (document bytea)")
    for _ in range(64):
        execute_sql(connection, "INSERT INTO payments VALUES (%s)", [os.urandom(256 << 10)])
    time.sleep(3)

    def list_members():
        return {(member["node_id"], member["role"]) for member in group.get_primary_report(primary)["members"]}

    former_members = list_members()
    erased_node.stop_server()
    shutil.rmtree(erased_node.directory)
    erased_node.initialize_joining_node([primary])
    erased_node.start_server()
    require_result(wait_until(lambda: (members := list_members()) != former_members and [role for _, role in members] == ["voter"] * 4), "no vote")
    require_result("rebuilding" in group.get_status_text(primary), "the seed has ended")
    erased_node.stop_server(signal.SIGTERM)
    if not IS_CONTROL:
        group.promote_node(next_primary)
    time.sleep(1)
    result = group.run_administration(healthy_node, "member", "remove", check=False)
    check_equal(f"the removal succeeds ({result.stderr})", result.returncode == 0, False)
exit_with_result()
