# flags: long 0.3.0
"""An only voter serves without an acknowledged commit on a file copy that release 0.3.0 wrote last.

Cause: the node kept no state outside its directory, so the run equaled an upgrade at the time of the copy. --control copies after the upgrade.
"""
import os

from consensus_support import (EXECUTABLE, IS_CONTROL, check_equal, commit_payment, copy_stopped_node, create_payments_table,
                               exit_with_result, open_group, read_payment_notes)

with open_group(0) as group:
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_3_0"]
    group.found_group([node])
    create_payments_table(group)
    node.executable = EXECUTABLE
    for _ in range(2 if IS_CONTROL else 1):
        copy_path = copy_stopped_node(group, node)
    commit_payment(group, "acknowledged")
    node.stop_server()
    node.restore_directory(copy_path)
    node.start_server()
    check_equal("the node answers without the payment", read_payment_notes(node) == [], False)
exit_with_result()
