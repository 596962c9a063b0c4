"""Known B7: after the group returns to a volume snapshot, `log dump --follow --from-index` continues in the other history.

ChangeFollower::ResolveStartingPoint (src/cli/change_follower.cc) refuses only a group from `restore` or `force-new-group`.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_for_stream
from payments_support import IS_CONTROL, list_committed_rows, take_volume_snapshot


def insert_payments(ids):
    connection = group.connect()
    for payment_id in ids:
        execute_sql(connection, "INSERT INTO payments VALUES (%s)", [payment_id])
    return connection


with open_group(17100, settings=["memory_budget_mb=256", "log_segment_size_mb=1"]) as group:
    execute_sql(group.connect(), "CREATE TABLE payments (id bigint PRIMARY KEY)")
    return_to_snapshot = take_volume_snapshot(group)
    follower = group.start_process(["log", "dump", "--follow", "--dir", group.directory], group.root / "first")
    lines = wait_for_stream(insert_payments(range(10)), group.root / "first")
    follower.kill()
    if not IS_CONTROL:
        return_to_snapshot()
    connection = insert_payments(range(100, 130))
    follower = group.start_process(["log", "dump", "--follow", "--dir", group.directory, "--from-index", lines[-1]["index"] + 1], group.root / "second")
    lines += wait_for_stream(connection, group.root / "second") or []
    if not follower.poll():
        streamed_ids = {int(row["values"]["id"]) for row in list_committed_rows(lines, "payments", 0)}
        stored_ids = {row[0] for row in execute_sql(connection, "SELECT id FROM payments")}
        check_equal("the consumer's missing and surplus payments", (len(stored_ids - streamed_ids), len(streamed_ids - stored_ids)), (0, 0))
exit_with_result()
