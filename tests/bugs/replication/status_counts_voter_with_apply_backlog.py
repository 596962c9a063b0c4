# flags: open long
"""Among four full voters, `status` counts a restarted voter that still applies its backlog (C107, C18).

A replica with slow engine writes returns after an outage. Its log catches up at once, and `status` says that the group survives
the failure of any one machine. After the next replica stops, as in a rolling restart, no write succeeds until the backlog is
applied, because the throttle now waits for that engine.
Cause: DescribeUnavailability (failure_tolerance.cc) tests has_apply_backlog only beside log-only voters, where the writers do not
wait for a backlog. GetMajorityIndex (engine_progress.cc) waits for it in all other groups. --control omits the backlog.
"""
import signal
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
from zones_support import CommitRecorder, get_node_report

with open_group(0, assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(4)]
    primary, next_node, returning_node = nodes[0], nodes[2], nodes[3]
    returning_node.mount_faulty_disk()
    group.found_group(nodes)
    group.promote_node(primary)
    group.commit_sql("CREATE TABLE ticks (id int); CREATE TABLE postings (id int, memo text)")
    returning_node.stop_server(signal.SIGTERM)
    connection = group.connect()
    for _ in range(0 if IS_CONTROL else 150):
        execute_sql(connection, "INSERT INTO postings SELECT id, repeat(md5(id::text), 30) FROM generate_series(1, 1000) id")
    returning_node.disk.add_rule("delay", ["write"], "*/engine/*", delay_ms=20)
    returning_node.start_server()
    time.sleep(1.5)
    require_result(wait_until(lambda: get_node_report(group, primary)["tolerated_machine_count"] == 1, 120), "the tolerance does not return")
    print(group.get_status_text(primary))
    next_node.stop_server(signal.SIGTERM)
    failure_time = time.monotonic()
    recorder = CommitRecorder([primary], pause_seconds=0.1)
    time.sleep(12)
    gap_seconds = recorder.get_longest_gap_seconds(failure_time)
    recorder.is_stopped = True
    print(group.get_status_text(primary))
    check_equal(f"the longest time without a commit ({gap_seconds:.1f} s of 12) is below 3 s", gap_seconds < 3, True)
exit_with_result()
