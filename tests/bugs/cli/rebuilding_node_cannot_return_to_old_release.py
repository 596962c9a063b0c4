# flags: long 0.3.0
"""Before `upgrade finalize`, a damaged node that is behind the purge point discards its engine, and release 0.1.0 cannot start on it.

Cause: PipelineSupervisor::PrepareForSeed keeps the engine for 0.1.0 only if it is intact. --control damages nothing.
The script uses release 0.3.0, the oldest that can share a group with this one.
"""
import signal
import time

from recovery_support import (EXECUTABLE, IS_CONTROL, RELEASE_3_EXECUTABLE, check_equal, execute_sql,
                              exit_with_result, found_old_group, open_group, require_result,
                              restart_with_executable, wait_until)

with open_group(0, ["log_segment_size_mb=1", "log_retention_size_mb=2", "engine_sync_interval_ms=200", "seed_rate_mb_per_second=1"]) as group:
    nodes = found_old_group(group, 4, RELEASE_3_EXECUTABLE)
    for node in nodes:
        restart_with_executable(group, node, EXECUTABLE)
    primary, connection = group.find_primary(), group.connect()
    seeded = next(node for node in nodes if node is not primary)
    seeded.stop_server(signal.SIGTERM)
    if not IS_CONTROL:
        content = bytearray((path := max((seeded.directory / "engine").glob("MANIFEST*"))).read_bytes())
        content[-20] ^= 0xFF
        path.write_bytes(content)
    execute_sql(connection, "CREATE TABLE padding (body text)")
    for _ in range(20):
        execute_sql(connection, "INSERT INTO padding SELECT md5(random()::text) FROM generate_series(1, 10000)")
    time.sleep(2)
    seeded.start_server()
    require_result(wait_until(lambda: seeded.get_metrics()["seed_remaining_bytes"]), "no seed started")
    seeded.stop_server(signal.SIGTERM)
    seeded.executable = RELEASE_3_EXECUTABLE
    seeded.start_server()
    wait_until(lambda: not seeded.is_running() or seeded.query_rows("SELECT 1"), 60)
    print(seeded.log_path.read_text().splitlines()[-1])
    check_equal("rows on release 0.3.0", wait_until(lambda: seeded.query_rows("SELECT count(*) FROM padding"), 1), [(200000,)])
exit_with_result()
