# flags: long
"""Through `tallydb proxy`, a client that reads its result continuously is disconnected after client_timeout_seconds.

MessageStream::Flush (src/pgwire/message_stream.cc) restarts the write timeout only at a window update. The proxy sends
one only after EPOLLOUT of the client's socket (Forwarder::ForwardReplies), which Linux reports when a third of the send
buffer, over 1 MB on loopback, is free. So a client below about 1 MB per client_timeout_seconds counts as one that reads
nothing. This client reads 100 KB/s under a timeout of 5 s. --control connects without the proxy.
"""
import time

from audit_support import check_equal, exit_with_result, open_group
from clients_support import IS_CONTROL, connect_to_port, start_proxy
from protocol_support import ProtocolClient, encode_query

READY_FOR_QUERY = b"Z\0\0\0\5I"

with open_group(27600, 1, ["memory_budget_mb=256", "client_timeout_seconds=5"]) as group:
    proxy_port = start_proxy(group)
    client = ProtocolClient(connect_to_port(group, group.base_port if IS_CONTROL else proxy_port))
    client.socket.sendall(encode_query("SELECT repeat('x', 100) FROM generate_series(1, 200000)"))
    slow_phase_end = time.monotonic() + 20
    size_bytes, tail = 0, b""
    while tail != READY_FOR_QUERY and (data := client.socket.recv(10_000)):
        size_bytes, tail = size_bytes + len(data), (tail + data)[-len(READY_FOR_QUERY):]
        if time.monotonic() < slow_phase_end:
            time.sleep(0.1)
    check_equal(f"the result is complete (size_bytes={size_bytes})", tail == READY_FOR_QUERY, True)
exit_with_result()
