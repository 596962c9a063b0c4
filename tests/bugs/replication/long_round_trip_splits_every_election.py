# flags: long
"""With a round trip of 0.6 election timeouts, three connected voters of four elect no primary (C18, C19).

The group commits at that delay. After a kill of the primary, the other three split the vote in nearly every epoch, with
growing pauses. Release 0.4.0 elects in a few seconds. From a round trip of 0.4 timeouts on, some failovers are affected.
Cause: RaftElection::YieldToPreCandidate ends the tie-break two heartbeat intervals after the first granted pre-vote. If a message
takes longer, a voter that has withdrawn starts another pre-vote round, counts the grants of its earlier round, and votes for itself.
The jitter of PostponeCampaign stays at two heartbeat intervals, so the backoff does not separate the candidates.
With --control, the delay of a message is 50 ms instead of 300 ms.
"""
import contextlib
import queue
import socket
import threading
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, require_result, wait_until

FAILOVER_COUNT, FAILOVER_TIMEOUT_SECONDS = 3, 15
delay_seconds = 0


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def relay_bytes(source, destination, is_delayed):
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
            chunks.put((time.monotonic() + delay_seconds * is_delayed, chunk))
    chunks.put(None)


def run_delaying_proxy(listener, server_port):
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", server_port))
        except OSError:
            client.close()
            continue
        start_thread(relay_bytes, client, server, True)
        start_thread(relay_bytes, server, client, False)


with open_group(0) as group:
    nodes = [group.create_node() for _ in range(4)]
    for node in nodes:
        start_thread(run_delaying_proxy, socket.create_server(("127.0.0.1", node.sql_port + 10)), node.sql_port + 11)
        node.initialize_directory = lambda *options, node=node, initialize=node.initialize_directory: initialize(
            *options, "--set", f"peer_listen_address=127.0.0.1:{node.sql_port + 11}")
    group.found_group(nodes)
    group.commit_sql("CREATE TABLE ticks (id int)")
    delay_seconds = 0.05 if IS_CONTROL else 0.3
    for _ in range(FAILOVER_COUNT):
        time.sleep(4)
        require_result(wait_until(lambda: group.commit_sql("INSERT INTO ticks VALUES (1)")), "no commit with the delay")
        primary = group.find_primary()
        survivors = [node for node in nodes if node is not primary]
        primary.stop_server()
        start_time = time.monotonic()
        has_primary = wait_until(lambda: any(node.get_metrics().get('role{role="primary"}') for node in survivors), FAILOVER_TIMEOUT_SECONDS)
        print(f"failover_seconds={time.monotonic() - start_time:.1f}")
        check_equal(f"three connected voters elect a primary within {FAILOVER_TIMEOUT_SECONDS} s", bool(has_primary), True)
        if not has_primary:
            print(group.get_status_text(survivors[0]))
            break
        primary.start_server()
        group.wait_for_nodes(nodes)
exit_with_result()
