# flags: long
"""A large commit that needs longer than disk_timeout_ms causes no handover while each file operation ends in time.

It is the opposite case of hung_staged_write_keeps_primary_role.py, and fails if a timer covers the whole build.
"""
import sys

from history_support import connect_primary, enter_private_namespaces, open_cluster
from staging_support import LARGE_INSERT, SETTINGS

enter_private_namespaces()
with open_cluster(SETTINGS, uses_power_loss_disks=True) as cluster:
    client = connect_primary()
    client.socket.settimeout(200)
    client.require_query("CREATE TABLE documents (id int PRIMARY KEY, content text)")
    cluster.nodes[client.node_index].send_disk_command(
        "add_rule", action="delay", operations=["write", "sync"], pattern="*staged-*", delay_ms=300)
    reply = client.run_query(LARGE_INSERT)
    primary_index = connect_primary().node_index
    if reply.sqlstate or primary_index != client.node_index:
        print(f"FAIL expected a commit on node {client.node_index}: reply={reply}, primary_index={primary_index}")
        sys.exit(1)
