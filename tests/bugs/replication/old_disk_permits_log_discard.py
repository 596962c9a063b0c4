# flags: long
"""One corrupted log, one old disk and a lagging voter lose an acknowledged commit, although the former primary still holds it intact.

The manual's limit needs two corrupted logs. Here the primary and voters B and C hold the commit, and D lags. All four stop. B restarts with one
changed byte in its log, C from a copy that was taken while `status` reported the tolerance of an old disk, and the primary a few seconds later.

Cause: C and D have intact logs, so they permit B's discard (src/commit/seeding/log_discard_coordinator.h). B then copies the log of a
candidate that has the votes of half of the voters, C and D, and elects it. The returning primary truncates the commit.

--control restarts C with its current disk. --two-logs also corrupts the primary's log and starts all four together (the documented limit).
"""
import contextlib
import os
import shutil
import signal
import sys

from history_support import (Connection, connect_primary, enter_private_namespaces, get_host, open_cluster,
                             wait_until)


def damage_log(node):
    for path in sorted(node.directory.glob("log/*.log")):
        if (offset := path.read_bytes().find(b"first-marker")) >= 0:
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), b"X", offset)
            return
    raise RuntimeError("the log has no first-marker")


enter_private_namespaces()
with open_cluster() as cluster:
    connection, primary = connect_primary(), cluster.get_primary()
    damaged, restored, lagging = [node for node in cluster.members if node is not primary]
    connection.require_query("CREATE TABLE payments (id text PRIMARY KEY); INSERT INTO payments VALUES ('first-marker')")
    assert wait_until(cluster.is_healthy)
    restored.send_signal(signal.SIGSTOP)
    shutil.copytree(restored.directory, cluster.root / "copy")
    restored.send_signal(signal.SIGCONT)
    assert wait_until(cluster.is_healthy)
    lagging.drop_packets_from(cluster.members)
    connection.require_query("INSERT INTO payments VALUES ('acknowledged')")
    for node in cluster.members:
        node.send_signal(signal.SIGSTOP)
    for node in cluster.members:
        node.stop_server()
    lagging.drop_packets_from([])
    damage_log(damaged)
    if "--control" not in sys.argv:
        shutil.rmtree(restored.directory)
        shutil.copytree(cluster.root / "copy", restored.directory)
    if "--two-logs" in sys.argv:
        damage_log(primary)
    for node in (damaged, restored, lagging):
        node.start_server()
    if "--two-logs" not in sys.argv:
        print("three voters elected a primary:", connect_primary(15) is not None)
    primary.start_server()
    if not (connection := connect_primary(30)):
        print("ok   the group refuses to elect a primary")
        sys.exit(0)
    wait_until(cluster.is_healthy, 20)
    rows = {}
    for node in cluster.members:
        with contextlib.suppress(OSError, RuntimeError):
            rows[node.index] = [row[0] for row in Connection(get_host(node.index)).require_query("SELECT id FROM payments ORDER BY id").get_rows()]
    is_lost, has_diverged = any("acknowledged" not in ids for ids in rows.values()), len(set(map(tuple, rows.values()))) > 1
    print(f"{'FAIL' if is_lost else 'ok  '} is_lost={is_lost}, has_diverged={has_diverged}, former primary={primary.index}, rows by node={rows}")
    print(cluster.get_primary().run_command("status").stdout, end="")
    sys.exit(is_lost)
