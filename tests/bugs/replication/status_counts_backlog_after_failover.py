# flags: long
"""In the first election timeout of an epoch, `status` counts a voter whose engine is far behind (C107).

Cause: the primary compared each engine with its own commit index of one election timeout ago, which was zero. --control omits the backlog.
"""
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
from zones_support import get_node_report

with open_group(0, ["election_timeout_ms=4000"], assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(4)]
    nodes[3].mount_faulty_disk()
    group.found_group(nodes)
    group.promote_node(nodes[0])
    group.commit_sql("CREATE TABLE postings (id int, memo text)")
    if not IS_CONTROL:
        nodes[3].disk.add_rule("delay", ["write"], "*/engine/*", delay_ms=1000)
    connection = group.connect()
    for _ in range(60):
        execute_sql(connection, "INSERT INTO postings SELECT id, repeat(md5(id::text), 30) FROM generate_series(1, 1000) id")
    expected_count = 1 if IS_CONTROL else 0
    require_result(wait_until(lambda: get_node_report(group, nodes[0])["tolerated_machine_count"] == expected_count), "the backlog is not reported")
    group.promote_node(nodes[1])
    time.sleep(1)
    print(group.get_status_text(nodes[1]))
    check_equal("tolerated machines after the switchover", get_node_report(group, nodes[1])["tolerated_machine_count"], expected_count)
    nodes[3].disk.clear_rules()
exit_with_result()
