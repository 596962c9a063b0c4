# flags: open long guest
"""An isolated replica whose virtual machine returns to a snapshot with its memory answers from a state older than its last answer.

No fix exists while an isolated replica answers: see journal/bugs/bug-memory-snapshot.md. --control does not return to the snapshot.
"""
from recovery_support import IS_CONTROL, check_equal, exit_with_result, require_result, wait_until
from virtual_machine_support import open_group_with_guest

with open_group_with_guest() as (group, run_monitor_command):
    *others, guest_node = group.nodes
    group.promote_node(others[0])
    group.commit_sql("CREATE TABLE accounts (balance int); INSERT INTO accounts VALUES (100)")
    require_result(wait_until(lambda: guest_node.query_rows("SELECT 1 FROM accounts")), "no row")
    run_monitor_command("savevm snapshot")
    group.commit_sql("UPDATE accounts SET balance = 50")
    require_result(wait_until(lambda: guest_node.query_rows("SELECT 1 FROM accounts WHERE balance = 50")), "no update")
    for node in others:
        node.stop_server()
    if not IS_CONTROL:
        run_monitor_command("loadvm snapshot")
    rows = wait_until(lambda: guest_node.query_rows("SELECT balance FROM accounts"), 10)
    check_equal("the replica answers with the older balance", rows == [(100,)], False)
exit_with_result()
