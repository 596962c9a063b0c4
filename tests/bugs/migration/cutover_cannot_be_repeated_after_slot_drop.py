# flags: open
"""If the connection between the servers breaks while a PostgreSQL follower drops its subscription, every repetition of the
cutover fails with "replication slot does not exist", and both sides refuse writes. `finish` fails in the same way once the
slot is gone, as it is after the documented action for TallyDbSlotLost.

Promise: O123, O128 (each step can be repeated after an interruption or a failover; a repetition completes a cutover).
Cause: PostgreSQL's DROP SUBSCRIPTION drops the remote slot before its own commit, and fails if the slot is missing.
DropSubscription (src/cli/migration_cutover.cc) does not detach the slot first (DISABLE, SET (slot_name = NONE)) and drop it
on the publisher itself. A TCP proxy here closes one connection at the reply to DROP_REPLICATION_SLOT, as a failover of the
group would. --control omits that.
"""
import contextlib
import socket
import threading

from migration_support import (IS_CONTROL, Database, check_equal, exit_with_result, open_group, open_postgresql, run_migrate,
                               try_migrate)

is_fault_armed = threading.Event()


def forward_bytes(reader, writer, has_sent_drop, is_request):
    with contextlib.suppress(OSError):
        while data := reader.recv(65536):
            if is_request and b"DROP_REPLICATION_SLOT" in data and is_fault_armed.is_set():
                is_fault_armed.clear()
                has_sent_drop.set()
            elif not is_request and has_sent_drop.is_set():
                break
            writer.sendall(data)
    for end in (reader, writer):
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def run_proxy(listener, server_port):
    while True:
        client, server, has_sent_drop = listener.accept()[0], socket.create_connection(("127.0.0.1", server_port)), threading.Event()
        for arguments in [(client, server, has_sent_drop, True), (server, client, has_sent_drop, False)]:
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


with open_postgresql() as postgresql, open_group() as direct_group:
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=run_proxy, args=(listener, direct_group.server.base_port), daemon=True).start()
    group = Database(direct_group.server, port=listener.getsockname()[1], sslmode="disable")
    postgresql.execute_sql("CREATE TABLE transfers (id int PRIMARY KEY)")
    run_migrate("start", postgresql, group)
    run_migrate("cutover", postgresql, group)
    if not IS_CONTROL:
        is_fault_armed.set()
    check_equal("one of four attempts of the return succeeds",
                any(try_migrate("cutover", group, postgresql).returncode == 0 for _ in range(4)), True)
    insert_results = [side.try_sql("INSERT INTO transfers VALUES (1)") for side in (group, postgresql)]
    check_equal("sides that accept a write", insert_results.count(1), 1)
exit_with_result()
