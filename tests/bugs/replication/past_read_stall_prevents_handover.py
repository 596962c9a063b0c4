# flags: long
"""For 25 s after the replicas' reads have recovered, a primary with a full disk does not hand over.

Trigger: a table read hangs for 8 s on each replica, as on shared storage, and then completes. The primary's
free space then falls below minimum_free_space_mb. docs/replication.md promises a handover after 0.6 s to a
voter with 1.5 times that minimum. Commits fail with 53100 for over 20 s instead.

Cause: ReplicationDriver::UpdateFitness (src/commit/pipeline/replication_driver.cc) keeps a recovered node
marginal for five disk timeouts. HandoverPolicy::FindHandover accepts a marginal voter only if the primary's
service is blocked, so neither for low space nor for a slow disk.

--control omits the hang.
"""
import signal
import threading
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, wait_until

with open_group(0) as group:
    nodes = [group.create_node() for _ in range(4)]
    for node in nodes:
        node.mount_faulty_disk()
    group.found_group(nodes)
    primary, replicas = nodes[0], nodes[1:]
    group.promote_node(primary)
    group.commit_sql("CREATE TABLE payments (note text); "
                     "INSERT INTO payments SELECT md5(id::text) FROM generate_series(1, 20000) id")
    for node in replicas:  # After a restart, the rows are only in a table file.
        wait_until(lambda: node.query_rows("SELECT 1 FROM payments LIMIT 1"))
        node.stop_server(signal.SIGTERM)
        node.start_server()
        group.wait_for_nodes([node])
    readers = [threading.Thread(target=node.query_rows, args=("SELECT max(note) FROM payments",))
               for node in replicas]
    for node, reader in zip(replicas, readers):
        if not IS_CONTROL:
            node.disk.send_command("add_rule", action="hang", operations=["read"], pattern="*.sst")
        reader.start()
    time.sleep(8)
    for node, reader in zip(replicas, readers):
        node.disk.send_command("clear_rules", fails_held_requests=False)
        reader.join()
    time.sleep(2)

    group.find_primary().disk.send_command("set_free_size", size_bytes=10 << 20)
    start_time = time.monotonic()
    time.sleep(2)
    wait_until(lambda: group.commit_sql("INSERT INTO payments VALUES ('')"), 40)
    outage_seconds = time.monotonic() - start_time
    check_equal(f"outage_seconds={outage_seconds:.1f} is below 8", outage_seconds < 8, True)
exit_with_result()
