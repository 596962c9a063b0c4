# flags: open long race
"""A retried DELETE fills the volumes of replicas that are low on space, and they stop serving (C118, C119, O53).

Trigger: two of four voters are below minimum_free_space_mb, but above a quarter of it. The primary has space, as after its handover.
The operator follows the runbook and deletes rows. The DELETE is larger than the replicas' free space.
Cause: each check of the free space renews the allowance for deletions, and ignores the staged files that remain to be built.
The primary also sends further chunks until a replica's critical level arrives. With --control, the primary is as low as the replicas, and refuses the DELETE.
"""
import os
import time

import psycopg2

from consensus_support import EXECUTABLE, IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, wait_until
from zones_support import mount_volume, unmount_volumes

ROW_COUNT, ATTEMPT_COUNT, FREE_MB = 500000, 8, 90


def get_free_mb(node):
    volume = os.statvfs(node.volume_path)
    return volume.f_bavail * volume.f_frsize >> 20


def try_statement(statement):
    connection = group.try_connect(1)
    try:
        return connection and execute_sql(connection, f"SET statement_timeout = 20000; {statement}") is not None and "ok"
    except psycopg2.Error as error:
        return error.pgcode or "disconnected"


with open_group(0, ["log_retention_seconds=1", "log_segment_size_mb=8", "engine_sync_interval_ms=1000", "audit_log=off"], False) as group:
    group.settings[0] = "memory_budget_mb=512"
    nodes = [group.create_node() for _ in range(4)]
    try:
        for node in nodes:
            node.executable = EXECUTABLE
            mount_volume(node, 1500)
        group.found_group(nodes)
        group.promote_node(nodes[0])
        group.commit_sql("CREATE TABLE accounts (id int); CREATE TABLE events (id int PRIMARY KEY, request text, reference text);"
                         "CREATE INDEX ON events (request); CREATE INDEX ON events (reference)")
        for first_id in range(0, ROW_COUNT, 100000):
            group.commit_sql(f"""INSERT INTO events SELECT n, md5(n::text) || md5(n || 'a'), md5(n || 'b') || md5(n || 'c')
                                 FROM generate_series({first_id}, {first_id + 99999}) n""")
        for number in range(8):  # The nodes purge their logs meanwhile.
            time.sleep(1)
            for node in nodes if IS_CONTROL else nodes[2:]:
                if number > 3 and get_free_mb(node) > FREE_MB + 1:
                    with open(node.volume_path / f"foreign_file_{number}", "wb") as file:
                        os.posix_fallocate(file.fileno(), 0, get_free_mb(node) - FREE_MB << 20)
        time.sleep(2)
        for _ in range(ATTEMPT_COUNT):
            print(f"free_mb={list(map(get_free_mb, nodes))}, DELETE: {try_statement('DELETE FROM events')}", flush=True)
            time.sleep(1)
        check_equal("nodes that have stopped with ENOSPC",
                    [node.index for node in nodes if "stops serving" in node.log_path.read_text()], [])
        check_equal("TRUNCATE within 30 s", wait_until(lambda: try_statement("TRUNCATE events") == "ok", 30), True)
        check_equal("nodes that do not answer",
                    [node.index for node in nodes if not wait_until(lambda: node.query_rows("SELECT count(*) FROM accounts"), 10)], [])
        print(f"free_mb={list(map(get_free_mb, nodes))}")
        for node in nodes[2:]:
            errors = [line for line in node.log_path.read_text().splitlines() if "stops serving" in line]
            print(f"node{node.index}: error_count={len(errors)}, last_error={errors[-1:]}")
    finally:
        for node in nodes:
            node.stop_server()
        unmount_volumes(nodes)
exit_with_result()
