# flags: long
"""With PostgreSQL as the follower, `compare` of 150 idle tables always fails if the command's round trip to the active side takes 15 ms.
After a restart of PostgreSQL, each return fails too, because it compares every table before the fence. No --timeout helps.

Promise: O126 (fails only "if the follower has not caught up"), O130 (a cutover returns to the old side).
Cause: BlockWriters (src/cli/migration_comparison.cc) sends one query for each table, and since a97c339f all share a deadline of 2 s.
--control adds no delay.
"""
import contextlib
import socket
import threading
import time

from migration_support import IS_CONTROL, Database, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

request_delay_seconds = 0


def forward_bytes(reader, writer, is_request):
    writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while data := reader.recv(1 << 20):
            time.sleep(request_delay_seconds if is_request else 0)
            writer.sendall(data)
        writer.shutdown(socket.SHUT_WR)


def run_proxy(listener, port):
    with contextlib.suppress(ConnectionRefusedError):
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for arguments in [(client, server, True), (server, client, False)]:
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


with open_postgresql() as source, open_group() as group:
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=run_proxy, args=(listener, int(group.server.get_connection_options()["port"])), daemon=True).start()
    target = Database(group.server, port=listener.getsockname()[1])
    source.execute_sql("".join(f"CREATE TABLE ledger_{index} (id int PRIMARY KEY);" for index in range(150)))
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    with source.server.stop_temporarily():
        request_delay_seconds = 0 if IS_CONTROL else 0.015
    check_equal("exit code of the return", try_migrate("cutover", target, source).returncode, 0)
    check_equal("exit code of compare", try_migrate("compare", source, target).returncode, 0)
exit_with_result()
