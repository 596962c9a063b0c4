# flags: long guest
"""A replica whose virtual machine returns to a snapshot with its memory never catches up, and answers from the snapshot.

Cause: its boot nonce is unchanged, so the primary keeps its received_index, and RaftPrimary::HandleRejection never restarts the stream
below that index. --control returns only the disk. virtual_machine_support.py lists the required packages.
"""
from recovery_support import IS_CONTROL, check_equal, exit_with_result, require_result, wait_until
from virtual_machine_support import open_group_with_guest

with open_group_with_guest() as (group, run_monitor_command):
    primary, guest_node = group.nodes[0], group.nodes[3]
    group.promote_node(primary)
    group.commit_sql("CREATE TABLE accounts (balance int); INSERT INTO accounts VALUES (100)")
    require_result(wait_until(lambda: guest_node.query_rows("SELECT 1 FROM accounts")), "no row")
    run_monitor_command("savevm snapshot")
    group.commit_sql("UPDATE accounts SET balance = 50")
    require_result(wait_until(lambda: guest_node.query_rows("SELECT 1 FROM accounts WHERE balance = 50")), "no update")
    run_monitor_command("loadvm snapshot")
    if IS_CONTROL:
        run_monitor_command("system_reset")
    group.commit_sql("UPDATE accounts SET balance = 0")
    wait_until(lambda: guest_node.query_rows("SELECT 1 FROM accounts WHERE balance = 0"), 60)
    print(group.get_status_text(primary))
    check_equal("balance on the replica", wait_until(lambda: guest_node.query_rows("SELECT balance FROM accounts"), 5), [(0,)])
exit_with_result()
