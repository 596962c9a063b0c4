# flags: long race
"""While the group commits, a node with a round trip above one heartbeat interval (100 ms) never becomes a voter.

`member replace` then never returns, and an erased voter at that distance is never replaced, although the node's lag is a
constant 0.15 s. Cause: IsReadyForPromotion (membership_change.cc) requires the acknowledgement of the commit index of the
previous heartbeat, which cannot arrive in time. With --control, the delay is 50 ms instead of 150 ms.
"""
import contextlib
import queue
import socket
import subprocess
import threading
import time

import psycopg2

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, run_command

DELAY_SECONDS = 0.05 if IS_CONTROL else 0.15


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def relay_bytes(source, destination, delay_seconds):
    chunks = queue.SimpleQueue()

    def send_chunks():
        with contextlib.suppress(OSError):
            for due_time, chunk in iter(chunks.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_WR)

    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    start_thread(send_chunks)
    with contextlib.suppress(OSError):
        while chunk := source.recv(1 << 16):
            chunks.put((time.monotonic() + delay_seconds, chunk))
    chunks.put(None)


def run_delaying_proxy(listener, server_port):
    while not is_stopped:
        with contextlib.suppress(OSError):
            client, _ = listener.accept()
            server = socket.create_connection(("127.0.0.1", server_port))
            start_thread(relay_bytes, client, server, DELAY_SECONDS)
            start_thread(relay_bytes, server, client, 0)


def run_client(group):
    with contextlib.suppress(psycopg2.Error), contextlib.closing(group.connect()) as connection:
        while not is_stopped:
            execute_sql(connection, "INSERT INTO events VALUES (1)")
            time.sleep(0.002)


is_stopped = False
with open_group(4) as group:
    primary, old_node = group.nodes[0], group.nodes[3]
    group.promote_node(primary)
    group.commit_sql("CREATE TABLE events (id int)")
    for _ in range(2):
        start_thread(run_client, group)
    new_node = group.create_node()
    start_thread(run_delaying_proxy, socket.create_server(("127.0.0.1", new_node.sql_port + 10)), new_node.sql_port + 11)
    new_node.initialize_joining_node([primary], "--non-voter", "--set", f"peer_listen_address=127.0.0.1:{new_node.sql_port + 11}")
    new_node.start_server()
    group.wait_for_nodes([new_node])
    try:
        exit_code = run_command("member", "replace", "--data-dir", new_node.directory, "--member", old_node.peer_address,
                                "--timeout", 5, check=False, timeout_seconds=20).returncode
    except subprocess.TimeoutExpired:
        exit_code = "still running"
    print(group.get_status_text(primary))
    is_stopped = True
    check_equal("exit code of `member replace` after 20 s, for a node that has caught up", exit_code, 0)
exit_with_result()
