# flags: long
"""After a step-down, a pipelining client receives a row whose end is the text of the FATAL error.

Trigger: a client pipelines queries and reads slowly, so that its socket fills in the middle of a DataRow. A
later commit of the pipeline waits for replication, and the primary steps down.

Cause: MessageStream::FlushWithoutWaiting sends a part of a message without setting has_incomplete_flush_.
CommandProcessor::HandleBarrierFailure then clears the output, including the rest of that message, and
SendFinalReplies sends the ErrorResponse, which the client reads as the rest of the row.

--control reads the replies before it sends the commit.
"""
import os
import signal
import sys
import time
from pathlib import Path

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from protocol_support import ProtocolClient, encode_query

VALUE = b"7" * 90
QUERY = encode_query(f"SELECT repeat('7', {len(VALUE)}) FROM generate_series(1, 200)")


def get_queued_size_bytes(client_socket):
    """Returns the size of the server's send queue plus that of the client's receive queue."""
    ports, size_bytes = [client_socket.getsockname()[1], client_socket.getpeername()[1]], 0
    for line in Path("/proc/net/tcp").read_text().splitlines()[1:]:
        fields = line.split()
        line_ports = [int(address.split(":")[1], 16) for address in fields[1:3]]
        if line_ports in (ports, ports[::-1]):
            size_bytes += int(fields[4].split(":")[line_ports == ports], 16)
    return size_bytes


def read_until_timeout(client_socket, timeout_seconds):
    client_socket.settimeout(timeout_seconds)
    data = bytearray()
    try:
        while part := client_socket.recv(1 << 20):
            data += part
    except (TimeoutError, ConnectionError):
        pass
    return data


def list_invalid_messages(data):
    """Returns the messages of `data` that the server cannot have encoded. The last one may be truncated."""
    messages, offset = [], 0
    while offset < len(data):
        message = bytes(data[offset:offset + 1 + int.from_bytes(data[offset + 1:offset + 5], "big")])
        expected_row = b"D" + (len(VALUE) + 10).to_bytes(4, "big") + b"\0\1" + len(VALUE).to_bytes(4, "big")
        if message[:1] == b"D":
            is_valid = (expected_row + VALUE).startswith(message)
        else:
            is_valid = message[:1] == b"E" or (message[:1] in b"TCZ" and b"FATAL" not in message)
        if not is_valid:
            messages.append(message)
        offset += len(message)
    return messages


with open_group(24700, 4, ["memory_budget_mb=128", "sql_thread_count=2"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id int)")
    client_socket = ProtocolClient(connection).socket
    client_socket.sendall(QUERY)
    reply_size_bytes = len(read_until_timeout(client_socket, 1))
    # The type byte of the next Query is always sent early, so the pipeline never becomes empty.
    client_socket.sendall(QUERY[:1])
    for query_count in range(1, 5000):
        client_socket.sendall(QUERY[1:] + QUERY[:1])
        time.sleep(0.005)
        if not wait_until(lambda: get_queued_size_bytes(client_socket) >= query_count * reply_size_bytes, 1):
            break
    received = read_until_timeout(client_socket, 1) if "--control" in sys.argv else bytearray()
    for index in range(4):
        if group.base_port + index != connection.info.port:
            os.kill(group.get_pid(index), signal.SIGSTOP)
    client_socket.sendall(encode_query("INSERT INTO payments VALUES (1)")[1:])
    time.sleep(0.2)
    received += read_until_timeout(client_socket, 20)
    print(f"query_count={query_count}, received {len(received)} of {query_count * reply_size_bytes} bytes")
    check_equal("invalid messages", list_invalid_messages(received), [])
exit_with_result()
