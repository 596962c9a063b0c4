# flags: long
"""C2: with one voter dead and one with an unreadable log segment, a restart of the others keeps four voters down.

Both intact voters hold every commit. Cause: LogDiscardCoordinator::HasCompleteLog needs a catch-up with a primary, and no
primary can be elected without the damaged voter. With --control, the segment has a wrong byte instead of a read error.
"""
import os

from consensus_support import (IS_CONTROL, check_equal, commit_payment, corrupt_log_entry,
                               create_payments_table, exit_with_result, open_group, read_payment_notes,
                               require_result, wait_until)

with open_group(0) as group:
    nodes = dead_node, damaged_node, third_node, _ = [group.create_node() for _ in range(4)]
    damaged_node.mount_faulty_disk()
    group.found_group(nodes)
    create_payments_table(group)
    commit_payment(group, "acknowledged")
    require_result(wait_until(lambda: all(read_payment_notes(node) for node in nodes)), "the row is not replicated")
    for node in nodes[:3]:
        node.stop_server()
    if IS_CONTROL:
        corrupt_log_entry(damaged_node, b"acknowledged")
    else:
        path = next(path for path in (damaged_node.directory / "log").iterdir() if b"acknowledged" in path.read_bytes())
        offset = path.read_bytes().find(b"acknowledged")
        with open(path, "rb") as file:
            damaged_node.disk.send_command("make_unreadable", inode_number=os.fstat(file.fileno()).st_ino, begin=offset, end=offset + 1)
    for node in (third_node, damaged_node):
        node.start_server()
    check_equal("a primary exists within 30 s", group.try_connect() is not None, True)
    print(group.get_status_text(third_node))
exit_with_result()
