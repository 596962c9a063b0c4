# flags: open long
"""In the recommended layout, the engine files of both voters of zone a hang, while their logs work. Small commits continue, but a transaction
of 58 MB waits without a limit and keeps its locks, beside two healthy engines. `status` reports the full tolerance meanwhile.
It is the same with zone a down and one other hung engine.

Promise: C101 (writers do not wait for an engine that hangs), C96.
Cause: UpdateEngineActivity (src/replication/raft/engine_progress.cc) judges an engine only by its applied index, which a memtable still
advances. GetActiveEnginesIndex therefore includes the staged_index of the hung stagers, for which Pipeline::WaitForStaging waits.
--control hangs only one of the two engines.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group
from leads_zone_support import found_six_voters

TIMEOUT_SECONDS = 30

with open_group(0, assigns_group_ids=False) as group, ThreadPoolExecutor() as executor:
    nodes = [group.create_node() for _ in range(6)]
    for node in nodes[:2]:
        node.mount_faulty_disk()
    found_six_voters(group)
    primary = nodes[2]
    group.promote_node(primary)
    large_writer, small_writer = group.connect([primary]), group.connect([primary])
    execute_sql(small_writer, "CREATE TABLE documents (body text); CREATE TABLE ticks (id int)")
    time.sleep(1)
    hung_nodes = nodes[:1] if IS_CONTROL else nodes[:2]
    for node in hung_nodes:
        node.disk.add_rule("hang", ["write", "sync"], "*/engine/*")
    try:
        start_time, small_commit_count = time.monotonic(), 0
        insertion = executor.submit(execute_sql, large_writer, "INSERT INTO documents SELECT repeat(md5(id::text), 30) FROM generate_series(1, 60000) id")
        while not insertion.done() and time.monotonic() < start_time + TIMEOUT_SECONDS:
            small_commit_count += execute_sql(small_writer, "INSERT INTO ticks VALUES (1)")
            time.sleep(0.1)
        print(f"after {time.monotonic() - start_time:.1f} s: {small_commit_count=}\n{group.get_status_text(primary)}")
        check_equal(f"the large transaction ends within {TIMEOUT_SECONDS} s", insertion.done(), True)
    finally:
        for node in hung_nodes:
            node.disk.clear_rules()
    print("its row count:", insertion.result())
exit_with_result()
