# flags: long
"""A reader credential makes a node allocate memory without a limit.

Cause: the peer transport limits neither a reader's connections, nor its incomplete frames, pending requests
and unread responses. Each load uses a new node with memory_budget_mb=256.
"""
import contextlib
import socket
import ssl
import struct
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command, wait_until

MAXIMUM_GROWTH_MB = 256
OPEN_SNAPSHOT_REQUEST = b"\1\1" + bytes(8)


def open_peer_socket():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(reader_path)
    sockets.append(context.wrap_socket(socket.create_connection(("127.0.0.1", group.base_port + 10), 30)))
    return sockets[-1]


def encode_request(method, body):
    header = b"\x08\x01\x12" + bytes([len(method)]) + method.encode()
    return struct.pack(">BBII", 1, 2, len(header), len(body)) + header + body


def encode_page_request():
    with open_peer_socket().makefile("rwb") as stream:
        stream.write(encode_request("read_snapshot", OPEN_SNAPSHOT_REQUEST))
        stream.flush()
        header_size = struct.unpack(">BBII", stream.read(10))[2]
        snapshot_id = stream.read(header_size + 8)[header_size:]
    return encode_request("read_snapshot", b"\1\2" + snapshot_id + b"\1\0\1\xff")


def send_on_connections(connection_count, payload):
    for _ in range(connection_count):
        with contextlib.suppress(OSError):
            open_peer_socket().sendall(payload)


def send_incomplete_frames():
    send_on_connections(6, encode_request("get_status", bytes(100 << 20))[:-1])


def leave_responses_unread():
    send_on_connections(40, encode_page_request() * 24)
    time.sleep(2)


def send_pipelined_requests():
    send_on_connections(1, encode_page_request() * 1000 + encode_request("read_snapshot", bytes(1 << 20)) * 500)


def sample_memory():
    while not is_finished.wait(0.02):
        samples_mb.append(group.get_memory_mb(0))


for send_load in (send_incomplete_frames, leave_responses_unread, send_pipelined_requests):
    with open_group(15600, 1) as group:
        execute_sql(group.connect(), """CREATE TABLE events AS
            SELECT md5(id::text) AS payload FROM generate_series(1, 40000) id""")
        reader_path = group.root / "reader.pem"
        run_command("credentials", "issue-reader", "--dir", group.directory, "--name", "stream",
                    "--output", reader_path)
        sockets, samples_mb, is_finished = [], [group.get_memory_mb(0)], threading.Event()
        sampler = threading.Thread(target=sample_memory, daemon=True)
        sampler.start()
        send_load()
        is_finished.set()
        sampler.join()
        growth_mb = max(samples_mb) - samples_mb[0]
        check_equal(f"{send_load.__name__}: growth_mb={growth_mb} is within {MAXIMUM_GROWTH_MB}",
                    growth_mb <= MAXIMUM_GROWTH_MB, True)
        for peer_socket in sockets:
            peer_socket.close()
        check_equal("a later backup by the reader succeeds", wait_until(lambda: run_command(
            "backup", "--peer", f"127.0.0.1:{group.base_port + 10}", "--credentials", reader_path,
            "--repository", group.root / "repository", check=False).returncode == 0, 60), True)
exit_with_result()
