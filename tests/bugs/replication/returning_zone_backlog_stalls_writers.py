# flags: open long
"""All writers stall for the backlog with which a zone returns after a batch job (C101).

Both full voters of zone a miss 300 transactions of 8,000 rows each. After their return, no single-row commit succeeds for
about 5 s, until they have applied almost the whole backlog. Two current engines and all six logs run meanwhile.
Cause: UpdateEngineActivity and GetActiveEnginesIndex (engine_progress.cc) exempt the backlog as a count of entries. Each small
new entry must be matched by one large old entry, although the backlog shrinks in rows and bytes. The throttle starts after
max_apply_lag_ms, and then lasts for as many old entries as were committed in that time.
--control restarts only one of the two voters, and no writer waits for the slowest engine.
"""
import signal
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
from zones_support import CommitRecorder, found_zone_group, get_node_report

COLUMN_NAMES = ("account", "branch", "amount", "day")
with open_group(0, assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(6)]
    found_zone_group(group, nodes)
    primary = nodes[2]
    group.promote_node(primary)
    group.commit_sql("CREATE TABLE ticks (id int); CREATE TABLE postings (account int, branch int, amount int, day int);"
                     + "".join(f"CREATE INDEX ON postings ({name});" for name in COLUMN_NAMES))
    for node in nodes[:2]:
        node.stop_server(signal.SIGTERM)
    connection = group.connect()
    for _ in range(300):
        execute_sql(connection, f"INSERT INTO postings SELECT {', '.join(['random() * 1e9'] * 4)} FROM generate_series(1, 8000)")
    job_end_index = get_node_report(group, primary)["commit_index"]
    recorder = CommitRecorder(nodes[2:4], connection_count=4)
    time.sleep(2)
    return_time = time.monotonic()
    returning_nodes = nodes[:1] if IS_CONTROL else nodes[:2]
    for node in returning_nodes:
        node.start_server()

    def has_backlog_ended():
        time.sleep(0.5)
        members = {member["peer_address"]: member for member in get_node_report(group, primary)["members"]}
        applied_indexes = [members[node.peer_address]["applied_index"] for node in returning_nodes]
        print(f"{time.monotonic() - return_time:.1f} s: commit_count={recorder.count_commits_since(return_time)}, "
              f"applied_indexes={applied_indexes} of {job_end_index}, throttled={primary.get_metrics()['throttled']}")
        return min(applied_indexes) >= job_end_index

    require_result(wait_until(has_backlog_ended, 120), "the returning voters do not apply their backlog")
    time.sleep(1)
    gap_seconds = recorder.get_longest_gap_seconds(return_time)
    recorder.is_stopped = True
    require_result(not recorder.error_codes, f"the primary has changed: {set(recorder.error_codes)}")
    check_equal(f"the longest time without a commit ({gap_seconds:.1f} s) is below 2 s", gap_seconds < 2, True)
exit_with_result()
