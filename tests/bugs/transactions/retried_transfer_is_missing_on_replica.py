"""After the documented retry of an unknown commit, the recipe for reading an own write on a replica gives the old balance.

The retry finds the idempotency key and writes nothing, so tallydb_last_commit_index() of the new connection is 0, and
tallydb_wait_for_index(0) returns at once. A repeated COMMIT PREPARED handles this case (RecordEarlierCommit in
src/transaction/two_phase/two_phase.cc); ON CONFLICT DO NOTHING and 23505 do not. The script uses tallydb_applied_index()
if the section "Replicas" of docs/isolation.md mentions it.
"""
import contextlib
import re
from pathlib import Path

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command, wait_until
from payments_support import IS_CONTROL, mount_volume, read_code_block

section = re.search(r"## Replicas.*?\n## ", Path("docs/isolation.md").read_text(), re.S)[0]
function = "tallydb_applied_index" if "tallydb_applied_index" in section else "tallydb_last_commit_index"
with open_group(17100, should_start=False) as group, mount_volume(group.get_node_directory(3)) as send_command, contextlib.ExitStack() as stack:
    stack.callback(group.stop_group)
    stack.callback(send_command, command="clear_rules", fails_held_requests=False)
    group.start_group()
    run_command("promote", "--dir", group.directory, "--node", 0)
    connection, replica = group.connect(), group.connect(3)
    execute_sql(connection, read_code_block("tutorial.md", "CREATE TABLE accounts"))
    wait_until(lambda: execute_sql(replica, "SELECT id FROM accounts"))
    send_command(command="add_rule", operations=["write", "sync"], action="delay", delay_ms=1000)
    if not IS_CONTROL:
        execute_sql(connection, "SELECT transfer('order-1', 1, 2, 30)")  # The client does not use this reply.
    connection.close()
    connection = group.connect()
    print("retry:", execute_sql(connection, "SELECT transfer('order-1', 1, 2, 30)"))
    index = execute_sql(connection, f"SELECT {function}()")[0][0]
    execute_sql(replica, "SELECT tallydb_wait_for_index(%s)", [index])
    check_equal(f"balance on the replica after index={index}", execute_sql(replica, "SELECT balance::text FROM accounts WHERE id = 1"), [("70.00",)])
exit_with_result()
