# flags: long
"""`fleet reconcile --commit` crashes if it is still applying decisions one minute after it opened its snapshots.
It prints no report, and the remaining branches stay prepared. This script takes 75 s.

Cause: ReconcileFleet (src/cli/fleet_reconciliation.cc) destroys the snapshots before ApplyDecisions, while their
keepalive threads still run. The link to the SQL port has a delay of 100 ms in each direction; --control has none.
"""
import contextlib
import socket
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result
from payments_support import IS_CONTROL, Fleet, open_fleet, prepare_branch

PAYMENT_COUNT = 350
# With four groups, the vector of threads in RunForEachGroup has the allocation size of a snapshot.
Fleet.GROUPS = ("wallets", "merchants", "cards", "payouts")
delay_seconds = 0


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            time.sleep(delay_seconds)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)


def run_proxy(listener, port):
    for _ in range(10_000):
        with contextlib.suppress(OSError):
            client = listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", port))
            for pair in ((client, server), (server, client)):
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


with open_fleet(17200) as fleet:
    threading.Thread(target=run_proxy, args=(socket.create_server(("127.0.0.1", 17200)), 17900), daemon=True).start()
    fleet.topology.write_text(fleet.topology.read_text().replace("settings = { ", 'settings = { sql_listen_address = "127.0.0.1:17900", ', 1))
    fleet.create_groups(PAYMENT_COUNT)
    wallets, merchants = fleet.connect("wallets"), fleet.connect("merchants")
    for number in range(1, PAYMENT_COUNT + 1):
        prepare_branch(wallets, f"payment-{number}", -1, number)
        prepare_branch(merchants, f"payment-{number}", 1, number)
        execute_sql(merchants, "COMMIT PREPARED %s", [f"payment-{number}"])
    delay_seconds = 0 if IS_CONTROL else 0.1
    start_time = time.monotonic()
    result = fleet.run_fleet_command("reconcile", "--match", "gid", "--commit", check=False)
    print(result.stderr[:1000])
    check_equal(f"exit code after {time.monotonic() - start_time:.0f} s", result.returncode, 0)
    check_equal("open prepares", execute_sql(wallets, "SELECT count(*) FROM pg_prepared_xacts"), [(0,)])
exit_with_result()
