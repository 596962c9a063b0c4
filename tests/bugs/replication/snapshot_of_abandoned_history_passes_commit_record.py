# flags: long
"""An only voter returns to a volume snapshot of an abandoned history, on the same machine, and serves without an acknowledged commit.

The operator saves the volume, returns to an earlier snapshot and confirms it. The node commits a payment. Later the saved volume is mounted again.
Promise: P1 (an only voter detects, on the same machine, a snapshot of its volume). replication.md lists no exception that applies.
Cause: the commit record has only an index, and InspectCommitRecord accepts each log that is at least as long, whatever its entries are.
--control commits more entries after the confirmation than the saved volume has.
"""
import contextlib
import os
import shutil
import signal
import subprocess

from consensus_support import IS_CONTROL, check_equal, commit_payment, create_payments_table, exit_with_result, open_group, read_payment_notes


@contextlib.contextmanager
def mount_volume(path):
    subprocess.run(["mount", "-o", "loop", path, node.directory.parent], check=True)
    try:
        yield
    finally:
        node.stop_server(signal.SIGTERM)
        subprocess.run(["umount", node.directory.parent], check=True)


with open_group(0, ["log_segment_size_mb=1", "minimum_free_space_mb=8"]) as group:
    os.environ["XDG_STATE_HOME"] = str(group.root / "state")
    node = group.create_node()
    node.directory.mkdir()
    node.directory /= "node"
    later_path, earlier_path = group.root / "later", group.root / "earlier"
    subprocess.run(["mkfs.ext4", "-q", later_path, "128M"], check=True, capture_output=True)
    with mount_volume(later_path):
        group.found_group([node])
        create_payments_table(group)
    shutil.copy(later_path, earlier_path)
    with mount_volume(later_path):
        node.start_server()
        for _ in range(10):
            commit_payment(group, "abandoned")
    with mount_volume(earlier_path):
        node.confirm_directory()
        node.start_server()
        for _ in range(20 if IS_CONTROL else 1):
            commit_payment(group, "acknowledged")
    with mount_volume(later_path):
        node.start_server()
        notes = read_payment_notes(node)
        check_equal("the node answers without the payment", notes is not None and "acknowledged" not in notes, False)
exit_with_result()
