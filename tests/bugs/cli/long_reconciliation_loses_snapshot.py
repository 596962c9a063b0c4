# flags: long
"""A `fleet reconcile` that takes over five minutes fails if one group has few outcomes. This script takes six minutes.

VisitDecidedBranches (src/cli/fleet_reconciliation.cc) reads a group's next 1 MiB page only when the merge has consumed
the previous one, and SnapshotService releases a snapshot after five idle minutes. A link of 64 KB/s with 100,000
outcomes stands for the 1.2 billion outcomes of seven days at 2,000 decisions a second. The control has equal groups.
"""
import contextlib
import hashlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from audit_support import check_equal, execute_sql, exit_with_result, run_command
from payments_support import IS_CONTROL, open_fleet

RATE_BYTES_PER_SECOND = 64_000


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            destination.sendall(data)
            time.sleep(len(data) / RATE_BYTES_PER_SECOND)
        destination.shutdown(socket.SHUT_RDWR)


def run_proxy(listener, port):
    for _ in range(10_000):
        with contextlib.suppress(OSError):
            client = listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", port))
            for pair in ((client, server), (server, client)):
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def record_rollbacks(group, numbers):
    connection = fleet.connect(group)
    for number in numbers:
        execute_sql(connection, "ROLLBACK PREPARED %s", [hashlib.shake_128(b"%d" % number).hexdigest(99)])


with open_fleet(17200) as fleet:
    threading.Thread(target=run_proxy, args=(socket.create_server(("127.0.0.1", 17210)), 17290), daemon=True).start()
    fleet.topology.write_text(fleet.topology.read_text().replace("settings = { ", 'settings = { peer_listen_address = "127.0.0.1:17290", ', 1))
    fleet.create_groups()
    with ThreadPoolExecutor(32) as executor:
        for group, count in (("wallets", 100_000), ("merchants", 100_000 if IS_CONTROL else 1000)):
            list(executor.map(record_rollbacks, [group] * 32, [range(offset, count, 32) for offset in range(32)]))
    start_time = time.monotonic()
    result = run_command("fleet", "reconcile", "--topology", fleet.topology, "--match", "gid", check=False, timeout_seconds=600)
    check_equal(f"result after {time.monotonic() - start_time:.0f} s", (result.returncode, result.stderr), (0, ""))
exit_with_result()
