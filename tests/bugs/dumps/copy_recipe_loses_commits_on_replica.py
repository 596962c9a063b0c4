"""The recipe "Starting from a copy" (docs/log-dump.md) silently omits commits if the copy is read on a replica that lags.

--from-now starts after the applied index of the node that the command reaches (ChangeFollower::StartStream). The recipe
names no node for the copy, and does not compare its index with the stream's first one. The script reads the copy on the
primary if that section mentions the primary, and calls tallydb_wait_for_index if it mentions that.
"""
import contextlib
import re
from pathlib import Path

from audit_support import (check_equal, execute_sql, exit_with_result, open_group, read_json_lines,
                           run_command, wait_for_stream, wait_until)
from payments_support import IS_CONTROL, list_committed_rows, mount_volume, start_stream

section = re.search(r"## Starting from a copy.*?\n## ", Path("docs/log-dump.md").read_text(), re.S)[0]
with open_group(17100, should_start=False) as group, mount_volume(group.get_node_directory(3)) as send_command, contextlib.ExitStack() as stack:
    stack.callback(group.stop_group)
    stack.callback(send_command, command="clear_rules", fails_held_requests=False)
    group.start_group()
    run_command("promote", "--dir", group.directory, "--node", 0)
    primary, replica = group.connect(), group.connect(0 if re.search(r"primary(?! key)", section) else 3)
    execute_sql(primary, "CREATE TABLE payments (id bigint PRIMARY KEY); INSERT INTO payments VALUES (0)")
    wait_until(lambda: execute_sql(replica, "SELECT id FROM payments"))
    if not IS_CONTROL:
        send_command(command="add_rule", operations=["write", "sync"], action="delay", delay_ms=1000)
    for payment_id in range(1, 21):
        execute_sql(primary, "INSERT INTO payments VALUES (%s)", [payment_id])
    path = start_stream(group, primary)
    first_index = read_json_lines(path)[0]["index"]
    if "tallydb_wait_for_index" in section:
        execute_sql(replica, "SELECT tallydb_wait_for_index(%s)", [first_index])
    copy_index = execute_sql(replica, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT tallydb_applied_index()")[0][0]
    ids = {row[0] for row in execute_sql(replica, "SELECT id FROM payments")}
    ids |= {int(row["values"]["id"]) for row in list_committed_rows(wait_for_stream(primary, path), "payments", copy_index)}
    check_equal(f"the consumer's payments with copy_index={copy_index}, first_index={first_index}", len(ids), 21)
exit_with_result()
