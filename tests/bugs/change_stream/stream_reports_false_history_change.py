# flags: long race
"""Slow engine writes (1.2 s) on the primary end `log dump --follow` with "the consumer and the group have different histories".

The history has not changed, and --timeout (60 s) is far away. That error tells an operator that the consumer's copy is invalid.

Cause: a follower reads a committed entry from a replica before the primary has applied it.
AnswerReadIndexRequest (src/server/read_index.cc) returns the primary's applied index, and ChangeFollower::WaitForEntry
(src/cli/change_follower.cc) takes a read index below its own position for the end of another history.

--control omits the delay.
"""
import subprocess
import sys

from history_support import EXECUTABLE, connect_primary, enter_private_namespaces, open_cluster, wait_until

enter_private_namespaces()
with open_cluster(uses_power_loss_disks=True) as cluster:
    connection, primary = connect_primary(), cluster.get_primary()
    replica = next(node for node in cluster.members if node is not primary)
    connection.require_query("CREATE TABLE payments (id text PRIMARY KEY); INSERT INTO payments VALUES ('first')")
    stream_path = cluster.root / "stream.json"
    with open(stream_path, "w") as output:
        follower = subprocess.Popen([EXECUTABLE, "log", "dump", "--follow", "--peer", replica.peer_address, "--credentials", cluster.credentials],
                                    stdout=output, stderr=subprocess.PIPE, text=True)
    try:
        assert wait_until(lambda: "first" in stream_path.read_text())
        if "--control" not in sys.argv:
            primary.send_disk_command("add_rule", action="delay", operations=["write"], pattern="*/engine/*", delay_ms=1200, fault_count=6)
        for number in range(3):
            connect_primary().run_query(f"INSERT INTO payments VALUES ('{number}')")
        connect_primary().require_query("INSERT INTO payments VALUES ('last')")
        is_complete = wait_until(lambda: "last" in stream_path.read_text(), 5)
    finally:
        follower.kill()
    print(f"{'ok  ' if is_complete else 'FAIL'} expected a stream with the last commit; its error output: {follower.communicate()[1]!r}")
    sys.exit(not is_complete)
