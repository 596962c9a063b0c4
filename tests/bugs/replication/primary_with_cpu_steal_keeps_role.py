# flags: long
"""A primary whose host takes 30% of its CPU time, in short slices, keeps its role although the other hosts are healthy.

A guest cannot cause steal. So signals stop the primary for 3 ms of every 10, and each node has a /proc/stat that reports its steal.
Cause: HandoverPolicy compared only a sync and a round trip, which such slices hardly delay.
With --control, every host steals as much, and no node may hand over.
"""
import contextlib
import os
import signal
import threading
import time

import psycopg2

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, wait_until

with open_group(0) as group:
    nodes = [group.create_node() for _ in range(4)]
    stat_paths = [node.log_path.with_suffix(".stat") for node in nodes]
    for node, path in zip(nodes, stat_paths):
        path.touch()
        node.command_prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/stat && exec "$@"', path]
    group.found_group(nodes)
    group.commit_sql("CREATE TABLE events (id int)")
    primary = group.find_primary()
    degraded_nodes, is_stopped = nodes if IS_CONTROL else [primary], threading.Event()

    def run_client():
        while not is_stopped.is_set() and (connection := group.try_connect()):
            with contextlib.suppress(psycopg2.Error), contextlib.closing(connection):
                while not is_stopped.wait(0.02):
                    execute_sql(connection, "INSERT INTO events VALUES (1)")

    def steal_cpu_time():
        tick_count = 10_000
        while not is_stopped.wait(0.007):
            for signal_number, seconds in (signal.SIGSTOP, 0.003), (signal.SIGCONT, 0):
                for node in degraded_nodes:
                    node.send_signal(signal_number)
                time.sleep(seconds)
            tick_count += 1
            for node, path in zip(nodes, stat_paths):
                steal = 3 * tick_count if node in degraded_nodes else 0
                ticks = f"{4 * tick_count} 0 0 {6 * tick_count - steal} 0 0 0 {steal} 0 0"
                with path.open("r+") as file:
                    file.write("".join(f"cpu{core} {ticks}\n" for core in ["", *range(os.cpu_count())]))

    threads = [threading.Thread(target=function) for function in (run_client, steal_cpu_time)]
    for thread in threads:
        thread.start()
    has_handed_over = bool(wait_until(lambda: group.find_primary() is not primary, 45))
    is_stopped.set()
    for thread in threads:
        thread.join()
    print(*[line for line in primary.log_path.read_text().splitlines() if "handing over" in line], sep="\n")
    check_equal("the primary hands over within 45 s", has_handed_over, not IS_CONTROL)
exit_with_result()
