# flags: open long
"""Known (docs/replication.md, "Lost and old disks"): a group has grown from one node to four, as after each restore. The first node returns to
a volume snapshot from before the growth, and its peers cannot reach it for two seconds. It elects itself beside the real primary,
answers without the later payments, and acknowledges a payment that the group never gets.

Promise: C2 (an acknowledged commit survives one old disk), with the limits of C86 and C87.
Cause: the snapshot has the membership of one voter and the same inode numbers, so its start equals a restart at that time.
A safe default: `restore` and `force-new-group` could found their group with all voters, as `init --found-with` does, so that no disk ever
has that membership. For a node that has really served alone, only a confirmation after every start, or a record outside its volume
(such as the archive), can tell the two starts apart.
--control takes the snapshot after the growth.
"""
import contextlib
import shutil
import signal
import subprocess
import time

import psycopg2

from consensus_support import IS_CONTROL, check_equal, commit_payment, create_payments_table, execute_sql, exit_with_result, open_group


@contextlib.contextmanager
def mount_volume(path):
    subprocess.run(["mount", "-o", "loop", path, founder.directory.parent], check=True)
    try:
        yield
    finally:
        founder.stop_server(signal.SIGTERM)
        subprocess.run(["umount", founder.directory.parent], check=True)


with open_group(0, ["log_segment_size_mb=1", "minimum_free_space_mb=8"]) as group:
    founder = group.create_node()
    founder.directory.mkdir()
    founder.directory /= "node"
    volume_path, snapshot_path = group.root / "volume", group.root / "snapshot"
    subprocess.run(["mkfs.ext4", "-q", volume_path, "128M"], check=True, capture_output=True)
    with mount_volume(volume_path):
        group.found_group([founder])
        create_payments_table(group)
    shutil.copy(volume_path, snapshot_path)
    with mount_volume(volume_path):
        founder.start_server()
        group.wait_for_nodes([founder])
        others = [group.add_node(founder) for _ in range(3)]
        time.sleep(2)
    if IS_CONTROL:
        shutil.copy(volume_path, snapshot_path)
    commit_payment(group, "before the return", others)
    group.isolate_nodes([founder])
    expected_notes = ["before the return"]
    with mount_volume(snapshot_path):
        founder.start_server()
        if connection := group.try_connect(2, [founder]):
            with contextlib.suppress(psycopg2.Error):
                check_equal("payments that the returned node reads as primary", execute_sql(connection, "TABLE payments"), [("before the return",)])
                execute_sql(connection, "INSERT INTO payments VALUES ('on the returned node')")
                expected_notes.append("on the returned node")
        group.heal_network()
        time.sleep(5)
        notes = group.commit_sql("SELECT note FROM payments ORDER BY note", others)
        check_equal("acknowledged payments", [note for (note,) in notes], expected_notes)
exit_with_result()
