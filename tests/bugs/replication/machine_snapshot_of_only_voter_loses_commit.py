# flags: open long
"""An only voter whose whole machine returns to a block-level snapshot serves without an acknowledged commit.

The run equals a restart at the time of the snapshot: see journal/decisions/commit-record.md. --control keeps the current volume.
"""
import contextlib
import os
import shutil
import signal
import subprocess

from consensus_support import (IS_CONTROL, check_equal, commit_payment, create_payments_table, exit_with_result, open_group,
                               read_payment_notes)


@contextlib.contextmanager
def mount_volume(path):
    subprocess.run(["mount", "-o", "loop", path, node.directory.parent], check=True)
    try:
        yield
    finally:
        node.stop_server(signal.SIGTERM)
        subprocess.run(["umount", node.directory.parent], check=True)


with open_group(0, ["log_segment_size_mb=1", "minimum_free_space_mb=8"]) as group:
    node = group.create_node()
    os.environ["XDG_STATE_HOME"] = str(node.directory / "state")  # The snapshot includes the commit record.
    node.directory.mkdir()
    node.directory /= "node"
    volume_path, snapshot_path = group.root / "volume", group.root / "snapshot"
    subprocess.run(["mkfs.ext4", "-q", volume_path, "128M"], check=True, capture_output=True)
    with mount_volume(volume_path):
        group.found_group([node])
        create_payments_table(group)
    shutil.copy(volume_path, snapshot_path)
    with mount_volume(volume_path):
        node.start_server()
        commit_payment(group, "acknowledged")
    with mount_volume(volume_path if IS_CONTROL else snapshot_path):
        node.start_server()
        check_equal("the node answers without the payment", read_payment_notes(node) == [], False)
exit_with_result()
