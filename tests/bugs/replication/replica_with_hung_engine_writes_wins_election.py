# flags: open race long
"""A replica whose engine writes hang wins an election, and commits then stop for disk_timeout_ms, although three voters are healthy.

Cause: such a replica campaigns last only once its engine lags. This one has no lag, and its disk timeout starts after the election.
The script restarts the primary until the group elects that replica. --control has the same restarts without the hung writes.
"""
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, require_result, wait_until

DISK_TIMEOUT_SECONDS, RESTART_COUNT = 10, 25


def measure_failover_seconds():
    primary = group.find_primary()
    primary.stop_server()
    start_time = time.monotonic()
    primary.start_server()
    require_result(wait_until(lambda: group.commit_sql("INSERT INTO payments VALUES (2)"), 60), "no commit for 60 s")
    return time.monotonic() - start_time


with open_group(0, [f"disk_timeout_ms={DISK_TIMEOUT_SECONDS * 1000}"], assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(4)]
    faulty_node = nodes[-1]
    faulty_node.mount_faulty_disk()
    group.found_group(nodes)
    group.commit_sql("CREATE TABLE payments (amount int)")
    durations_seconds = [0]
    while len(durations_seconds) <= RESTART_COUNT and durations_seconds[-1] < DISK_TIMEOUT_SECONDS:
        if group.find_primary() is faulty_node:
            group.promote_node(nodes[0])
        require_result(group.wait_for_old_disk_tolerance(nodes[0]), "the group has not recovered")
        if not IS_CONTROL:
            faulty_node.disk.add_rule("hang", ["write", "sync"], "*engine*")
        group.commit_sql("INSERT INTO payments VALUES (1)")
        time.sleep(2)
        durations_seconds.append(round(measure_failover_seconds(), 1))
        faulty_node.disk.clear_rules()
        group.wait_for_nodes(nodes)
    print(f"durations_seconds={durations_seconds[1:]}")
    check_equal("whether each failover is shorter than disk_timeout_ms", max(durations_seconds) < DISK_TIMEOUT_SECONDS, True)
exit_with_result()
