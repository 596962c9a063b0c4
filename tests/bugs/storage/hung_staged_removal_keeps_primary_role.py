# flags: long
"""A primary whose removal of staged files hangs keeps its role, while every later large commit waits.

Cause: StagingArea::Discard (src/engine/rocks/staging_area.cc) blocks the staging thread and has no hang detector.
"""
import sys

from history_support import connect_primary, enter_private_namespaces, open_cluster
from staging_support import COMMIT_TIMEOUT_SECONDS, LARGE_INSERT, SETTINGS

enter_private_namespaces()
with open_cluster(SETTINGS, uses_power_loss_disks=True) as cluster:
    client = connect_primary()
    client.socket.settimeout(COMMIT_TIMEOUT_SECONDS)
    client.require_query("CREATE TABLE documents (id int, content text)")
    cluster.nodes[client.node_index].send_disk_command(
        "add_rule", action="hang", operations=["remove"], pattern="*.discard*")
    client.require_query(LARGE_INSERT)
    if client.run_query(LARGE_INSERT).sqlstate == "client_timeout":
        print(f"FAIL expected a step-down; a commit has waited for {COMMIT_TIMEOUT_SECONDS} s")
        sys.exit(1)
    connect_primary().require_query(LARGE_INSERT)
