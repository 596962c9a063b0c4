# flags: long
"""A primary whose compactions hang keeps its role, and no commit succeeds, although three voters are healthy (C6, C18, C23).

Reads of the primary's table files hang; its writes and its log still work. Level 0 reaches 32 files, Engine::IsOverloaded becomes true,
and ReplicationDriver::UpdateThrottle (src/commit/pipeline/replication_driver.cc) holds every writer before it is sequenced. The
pipeline is then empty, so CheckDiskTimeout sees no stalled entry, and UpdateFitness ignores the overload. The short
engine_sync_interval_ms only makes level 0 grow faster. --control makes all of that disk's requests hang; the group then fails over.
"""
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from storage_support import IS_CONTROL, open_group_on_power_loss_disks, read_server_log

settings = ["memory_budget_mb=256", "sql_thread_count=2", "engine_sync_interval_ms=400"]
with open_group_on_power_loss_disks(15600, 4, settings) as group:
    commit_times, is_stopped = [], threading.Event()

    def insert_rows():
        connection = group.connect()
        while not is_stopped.wait(0.02):
            if try_sql(connection, "INSERT INTO events VALUES (1)") == 1:
                commit_times.append(time.monotonic())
            elif not is_stopped.is_set():
                connection = group.connect()

    execute_sql(group.connect(), "CREATE TABLE events (amount int)")
    threading.Thread(target=insert_rows, daemon=True).start()
    time.sleep(2)
    primary_index = group.get_primary_index()
    if IS_CONTROL:
        group.disks[primary_index].run_command("add_rule", action="hang", operations=["read", "write", "sync"], pattern="*")
        time.sleep(30)
    hung_paths, deadline = set(), time.monotonic() + 70
    while not IS_CONTROL and time.monotonic() < deadline:  # A flush reads its output once, so only older files hang.
        for path in sorted((group.get_node_directory(primary_index) / "engine").glob("*.sst"))[:-1]:
            if path not in hung_paths:
                hung_paths.add(path)
                group.disks[primary_index].run_command("add_rule", action="hang", operations=["read"], pattern=f"*{path.name}")
        time.sleep(0.1)
    times = commit_times + [time.monotonic()]
    is_stopped.set()
    longest_pause_seconds = max(later - earlier for earlier, later in zip(times, times[1:]))
    print("hung table files:", len(hung_paths), "last log line of the primary:", read_server_log(group, primary_index)[-1][:120])
    check_equal(f"the longest pause of commits, {longest_pause_seconds:.0f} s, is below 20 s", longest_pause_seconds < 20, True)
exit_with_result()
