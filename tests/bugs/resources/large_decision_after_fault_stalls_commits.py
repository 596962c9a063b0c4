# flags: long
"""The end of a 120 MB transaction stops all other commits while the replicas verify its files on volumes of 40 MiB/s.

Promise: C8.
Cause: as in large_prepare_decision_stalls_commits.py. This script has the other forms: after a failover, after the restart of
the replicas, beside a slow or an absent replica, with damaged files, and ROLLBACK PREPARED and COMMIT.
Arguments select cases. With --control, the volumes have no limit.
"""
import os
import sys
import threading
import time

from limits_support import IS_CONTROL, LimitedGroup, print_event, wait_until

MAXIMUM_COMMIT_SECONDS = 1.5
VERIFICATION_EXPIRY_SECONDS = 11
INSERT = "INSERT INTO documents SELECT copy * 10000 + id, content FROM generate_series(0, 11) copy, contents"


def restart_node(node):
    node.stop_server()
    node.start_server()
    wait_until(lambda: group.can_connect(node), f"{node} serves")


def damage_staged_files(node):
    with max(node.directory.glob("engine/staging/*/*.sst"), key=lambda path: path.stat().st_size).open("r+b") as file:
        file.seek(1 << 20)
        file.write(b"damage")


def measure_slowest_commit(connection, statement):
    is_stopped, durations_seconds = threading.Event(), []

    def repeat_commit():
        with group.connect() as small_connection:
            while not is_stopped.wait(0.01):
                start_time = time.monotonic()
                small_connection.execute("UPDATE counters SET value = value + 1")
                durations_seconds.append(time.monotonic() - start_time)
        durations_seconds.append(0)

    thread = threading.Thread(target=repeat_commit)
    thread.start()
    time.sleep(0.5)
    start_time = time.monotonic()
    connection.execute(statement)
    print_event(f"{statement} took {time.monotonic() - start_time:.1f} s")
    time.sleep(4)
    is_stopped.set()
    thread.join()
    assert durations_seconds[-1] == 0, "a small commit failed"
    return max(durations_seconds)


def run_case(case):
    group.execute_sql("""
        CREATE TABLE documents (id bigint PRIMARY KEY, content text);
        CREATE TABLE counters AS SELECT 0 AS value;
        CREATE TABLE contents AS SELECT id, (SELECT string_agg(md5(id || '-' || part), '') FROM generate_series(1, 31) part) AS content
        FROM generate_series(0, 9999) id""")
    connection, primary = group.connect(), group.wait_for_primary()
    replicas = [node for node in group.nodes if node is not primary]
    connection.execute(f"BEGIN; {INSERT}")
    if case != "commit":
        connection.execute("PREPARE TRANSACTION 'batch'")
        time.sleep(VERIFICATION_EXPIRY_SECONDS)
    if case == "failover":
        restart_node(primary)
        group.wait_for_primary()
        connection = group.connect()
    elif case == "restart":
        for node in replicas:
            restart_node(node)
    elif case == "absent":
        replicas[0].stop_server()
    elif case == "damage":
        for node in group.nodes:
            damage_staged_files(node)
    for node in [] if IS_CONTROL else group.nodes:
        node.limit_volume(mib_per_second=8 if case == "slow" and node is replicas[0] else 40, iops=3000)
    statement = {"commit": "COMMIT", "rollback": "ROLLBACK PREPARED 'batch'"}.get(case, "COMMIT PREPARED 'batch'")
    slowest_seconds = measure_slowest_commit(connection, statement)
    for node in group.nodes:
        node.limit_volume(0, 0)
        if node.process.poll() is None:
            with node.connect() as reader:
                expected_count = 0 if case == "rollback" else 120000
                wait_until(lambda: reader.execute("SELECT count(*) FROM documents").fetchone() == (expected_count,),
                           f"{node} has {expected_count} rows")
    return slowest_seconds


has_failed, cores = False, os.sched_getaffinity(0)
for case in [word for word in sys.argv[1:] if word != "--control"] or [
        "failover", "restart", "slow", "absent", "damage", "rollback", "commit"]:
    os.sched_setaffinity(0, cores)
    with LimitedGroup(volume_mb=2000, memory_budget_mb=1024) as group:
        slowest_seconds = run_case(case)
        group.print_warnings()
    has_failed |= slowest_seconds > MAXIMUM_COMMIT_SECONDS
    print("FAIL:" if slowest_seconds > MAXIMUM_COMMIT_SECONDS else "ok:", f"{case}: the slowest small commit took {slowest_seconds:.2f} s")
sys.exit(1 if has_failed else 0)
