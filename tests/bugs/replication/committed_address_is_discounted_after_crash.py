# flags: long race
"""Two of three voters elect no primary after a crash that follows a committed address change.

Trigger: a voter moves, its address and a later row commit, all nodes crash, and the primary stays down.
Cause: the commit index restarts at the engine's durable point, so the earlier membership is in effect again,
and RaftLog::HasMoved is true for both the old and the new address. --control waits 5 s before the crash.
"""
import signal
import time

from consensus_support import (IS_CONTROL, check_equal, commit_payment, create_payments_table,
                               exit_with_result, open_group, require_result, wait_until)

with open_group(3) as group:
    primary, moved_node, third_node = group.nodes
    group.promote_node(primary)
    create_payments_table(group)
    old_port = moved_node.sql_port
    moved_node.stop_server(signal.SIGTERM)
    moved_node.change_port(21000)
    moved_node.start_server()
    require_result(wait_until(lambda: (moved_node.peer_address, "voter") in group.list_members(primary)),
                   "the address is not recorded")
    group.wait_for_nodes(group.nodes)
    commit_payment(group, "after the move")
    if IS_CONTROL:
        time.sleep(5)
    for node in group.nodes:
        node.stop_server()
        node.confirm_directory()
    third_node.start_server()
    moved_node.start_server()
    has_primary = bool(group.try_connect(timeout_seconds=12))
    check_equal("a primary with the new address", has_primary, True)
    if not has_primary:
        print(group.get_status_text(moved_node))
        moved_node.stop_server(signal.SIGTERM)
        moved_node.change_port(old_port)
        moved_node.start_server()
        check_equal("a primary with the old address", bool(group.try_connect(timeout_seconds=12)), True)
exit_with_result()
