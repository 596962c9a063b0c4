"""An only voter with an unusable HOME keeps no commit record, and does not report it.

Promise: replication.md: the node logs a warning if it cannot write to its state directory.
Cause: PrepareCommitRecordPath returns an empty path after each error.
--control sets a usable HOME, and expects no warning.
"""
import os

from consensus_support import IS_CONTROL, check_equal, create_payments_table, exit_with_result, open_group

os.environ.pop("XDG_STATE_HOME", None)
for home in ("", "/dev/null"):
    with open_group(0) as group:
        os.environ["HOME"] = str(group.root) if IS_CONTROL else home
        node = group.create_node()
        group.found_group([node])
        create_payments_table(group)
        check_equal(f"the log has a warning with HOME={home}", "can go undetected" in node.log_path.read_text(), not IS_CONTROL)
exit_with_result()
