# flags: long
"""A voter that restarts with an apply backlog wins the election, and does not hand over (C83).

A replica with slow engine writes has a current log and a backlog when all nodes restart. If it starts first, it wins, serves nothing,
and keeps the role until disk_timeout_ms ends its epoch, although three voters with current engines respond.
Cause: ReplicationDriver::UpdateLag sets backlog_end_index_ only on a replica, after 1.5 s of commit observations. A process that has seen
no primary therefore counts as fit, before and after its election. --control omits the backlog.
"""
import signal
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
from zones_support import get_node_report

with open_group(0, assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(4)]
    lagging_node = nodes[3]
    lagging_node.mount_faulty_disk()
    group.found_group(nodes)
    group.promote_node(nodes[0])
    group.commit_sql("CREATE TABLE postings (id int, memo text)")
    lagging_node.disk.add_rule("delay", ["write"], "*/engine/*.sst", delay_ms=40)
    connection = group.connect()
    for _ in range(0 if IS_CONTROL else 200):
        execute_sql(connection, "INSERT INTO postings SELECT id, repeat(md5(id::text), 30) FROM generate_series(1, 1000) id")
    commit_index = get_node_report(group, nodes[0])["commit_index"]
    require_result(wait_until(lambda: get_node_report(group, lagging_node)["last_log_index"] >= commit_index), "the log does not catch up")
    print(group.get_status_text(nodes[0]))
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    for node in nodes:
        node.stop_server(clears_disk_faults=False)
    log_size = lagging_node.log_path.stat().st_size
    lagging_node.start_server()
    require_result(wait_until(lambda: get_node_report(group, lagging_node)), "the node does not start")
    time.sleep(1.2)
    for node in nodes[:3]:
        node.start_server()
    start_time = time.monotonic()
    group.commit_sql("INSERT INTO postings VALUES (0, '')")
    duration_seconds = time.monotonic() - start_time
    print(lagging_node.log_path.read_text()[log_size:])
    check_equal(f"the first commit after the restart ({duration_seconds:.1f} s) takes under 5 s", duration_seconds < 5, True)
exit_with_result()
