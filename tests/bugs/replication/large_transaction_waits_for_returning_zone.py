# flags: long
"""A large transaction waits for the backlog with which a zone returns, although that backlog shrinks (C101).

Both full voters of zone a return after a batch job, and apply it steadily for several seconds. A small commit proceeds.
A transaction of 5 MB, which otherwise takes under a second, keeps its locks and waits until that backlog ends, or until one
of the two engines pauses for 400 ms.
Cause: GetActiveEnginesIndex (engine_progress.cc) adds exempt_entry_count to staged_index, as if that followed the applied index.
But LargeWriteStager::ReconcileFiles sets it only after a published change of a large write, so it is zero during the backlog, and
Pipeline::WaitForStaging waits. --control restarts only one of the two voters, and no writer waits for the slowest engine.
"""
import signal
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
from zones_support import found_zone_group, get_node_report


def measure_prepare_seconds(connection, row_count):
    """A commit waits in the same way, but can also wait for compactions, which would blur the result."""
    start_time = time.monotonic()
    execute_sql(connection, f"BEGIN; INSERT INTO documents SELECT repeat(md5(id::text), 30) FROM generate_series(1, {row_count}) id;"
                            f"PREPARE TRANSACTION '{start_time}'")
    duration_seconds = time.monotonic() - start_time
    execute_sql(connection, f"ROLLBACK PREPARED '{start_time}'")
    return duration_seconds


with open_group(0, assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(6)]
    found_zone_group(group, nodes)
    primary = nodes[2]
    group.promote_node(primary)
    group.commit_sql("CREATE TABLE documents (body text); CREATE TABLE postings (account int, branch int, amount int, day int);"
                     + "".join(f"CREATE INDEX ON postings ({name});" for name in ("account", "branch", "amount", "day")))
    for node in nodes[:2]:
        node.stop_server(signal.SIGTERM)
    connection = group.connect()
    for _ in range(300):
        execute_sql(connection, f"INSERT INTO postings SELECT {', '.join(['random() * 1e9'] * 4)} FROM generate_series(1, 8000)")
    job_end_index = get_node_report(group, primary)["commit_index"]
    time.sleep(3)
    print("seconds for 5 MB while zone a is down:", [round(measure_prepare_seconds(connection, 5000), 1) for _ in range(3)])
    commit_index = get_node_report(group, primary)["commit_index"]
    returning_nodes = nodes[:1] if IS_CONTROL else nodes[:2]
    for node in returning_nodes:
        node.start_server()

    def list_indexes(name):
        members = {member["peer_address"]: member for member in get_node_report(group, primary)["members"]}
        return [members[node.peer_address][name] for node in returning_nodes]

    require_result(wait_until(lambda: min(list_indexes("durable_index")) >= commit_index, 60), "the logs do not catch up")
    time.sleep(0.3)
    print(f"one row during the backlog: {measure_prepare_seconds(connection, 1):.1f} s")
    durations_seconds = [0]
    while max(applied_indexes := list_indexes("applied_index")) < job_end_index:
        durations_seconds.append(measure_prepare_seconds(connection, 5000))
        print(f"5 MB take {durations_seconds[-1]:.1f} s, from applied_indexes={applied_indexes} to {list_indexes('applied_index')} of {job_end_index}")
    check_equal(f"the slowest transaction of 5 MB ({max(durations_seconds):.1f} s) takes under 2 s", max(durations_seconds) < 2, True)
exit_with_result()
