# flags: long
"""Each DROP, TRUNCATE or temporary table stops all commits for a time that grows with the number of keyspaces ever dropped (B4, C69).

The metadata row of a dropped keyspace is never removed, and RocksDbEngine::ReloadMetadata (src/engine/rocks/engine.cc) reads all of
them again on the apply thread of every node for each drop. 300,000 drops are one temporary table a second for 3.5 days.
--control omits those drops.
"""
import statistics
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from storage_support import IS_CONTROL

with open_group(15600, 1, ["memory_budget_mb=1024", "sql_thread_count=2"]) as group:
    def measure_insert_ms():
        """Returns the median latency of an INSERT while another session uses a temporary table in each transaction."""
        is_stopped, latencies_ms = threading.Event(), []

        def use_temporary_tables():
            other_connection = group.connect()
            while not is_stopped.is_set():
                execute_sql(other_connection, "BEGIN; CREATE TEMP TABLE ids (id int) ON COMMIT DROP; INSERT INTO ids VALUES (1); COMMIT")

        thread = threading.Thread(target=use_temporary_tables)
        thread.start()
        for _ in range(100):
            start_time = time.monotonic()
            execute_sql(connection, "INSERT INTO payments DEFAULT VALUES")
            latencies_ms.append((time.monotonic() - start_time) * 1000)
            time.sleep(0.005)
        is_stopped.set()
        thread.join()
        return statistics.median(latencies_ms)

    connection, names = group.connect(), [f"staging_{number}" for number in range(100)]
    execute_sql(connection, "CREATE TABLE payments (id serial PRIMARY KEY)")
    for name in names:
        execute_sql(connection, f"CREATE TABLE {name} (a int PRIMARY KEY, b int UNIQUE, c int UNIQUE, d int UNIQUE, e int UNIQUE)")
    initial_ms = measure_insert_ms()
    for _ in range(0 if IS_CONTROL else 600):
        execute_sql(connection, "TRUNCATE " + ", ".join(names))
    time.sleep(10)
    final_ms = measure_insert_ms()
    check_equal(f"INSERT latency grows by less than 15 ms ({initial_ms:.1f} to {final_ms:.1f} ms)", final_ms < initial_ms + 15, True)
exit_with_result()
