"""A reader credential opens any number of snapshots and checkpoints, and keeps them while the disk is full.

Each retains the rows or files that the engine has replaced since. The node runs on a small tmpfs.
"""
import os
import socket
import ssl
import struct
import subprocess
import tempfile
import time

import access_support
from access_support import MonitoredServer, exit_with_failures

OPEN_SNAPSHOT_REQUEST = b"\1\1" + bytes(8)


class PeerClient:
    def __init__(self, port, credentials_path):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(credentials_path)
        self.stream = context.wrap_socket(socket.create_connection(("127.0.0.1", port), 60)).makefile("rwb")

    def call_method(self, method, request=b""):
        """Returns None for an error, whose header has more fields than call_id."""
        header = b"\x08\x01\x12" + bytes([len(method)]) + method.encode()
        self.stream.write(struct.pack(">BBII", 1, 2, len(header), len(request)) + header + request)
        self.stream.flush()
        _, _, header_size, body_size = struct.unpack(">BBII", self.stream.read(10))
        header, body = self.stream.read(header_size), self.stream.read(body_size)
        return body if header == b"\x08\x01" else None

    def can_read_snapshot(self, response):
        return self.call_method("read_snapshot", b"\1\2" + response[:8] + b"\1a\1b") is not None

    def can_read_checkpoint(self, response, further_fields=b""):
        # FileManifest has server_id (tag 0x11, 8 bytes), export_id (0x18, 10 bytes) and files (0x22).
        offset = next(index for index in range(len(response))
                      if (response[index], response[index + 9], response[index + 20]) == (0x11, 0x18, 0x22))
        request = b"\x09" + response[offset + 1:offset + 9] + b"\x10" + response[offset + 10:offset + 20]
        return self.call_method("read_file", request + b"\x28\x01" + further_fields) is not None


def wait_until_false(get_value):
    deadline = time.monotonic() + 10
    while (value := get_value()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return not value


def find_failures(node):
    reader_path = node.directory / "reader.pem"
    subprocess.run([os.environ["TALLYDB"], "credentials", "issue-reader", "--dir", node.cluster_directory,
                    "--name", "stream", "--output", reader_path], check=True, capture_output=True)
    client = PeerClient(node.port + 10, reader_path)
    snapshots = [client.call_method("read_snapshot", OPEN_SNAPSHOT_REQUEST) for _ in range(70)]
    if (snapshot_count := sum(map(client.can_read_snapshot, snapshots))) != 64:
        yield f"expected 64 open snapshots, actual={snapshot_count}"
    checkpoints = [response for _ in range(34) if (response := client.call_method("export_checkpoint"))]
    if len(checkpoints) != 32:
        yield f"expected 32 open checkpoints, actual={len(checkpoints)}"
    if client.call_method("export_checkpoint", b"seed"):
        yield "the reader has opened the checkpoint of a seed"
    assert client.can_read_checkpoint(checkpoints[0], further_fields=b"\x30\x01")  # releases_export
    checkpoint = client.call_method("export_checkpoint")
    assert client.can_read_checkpoint(checkpoint) and client.can_read_snapshot(snapshots[-1])
    volume = os.statvfs(node.directory)
    size_bytes = (volume.f_blocks - volume.f_bfree) * volume.f_frsize + (100 << 20)
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", node.directory.parent], check=True)
    if not wait_until_false(lambda: client.can_read_checkpoint(checkpoint)):
        yield "a checkpoint stays open below minimum_free_space_mb"
    if not wait_until_false(lambda: client.can_read_snapshot(snapshots[-1])):
        yield "a snapshot stays open below minimum_free_space_mb"
    assert client.can_read_checkpoint(checkpoints[1], further_fields=b"\x30\x01")
    assert client.can_read_checkpoint(client.call_method("export_checkpoint")), "a full disk has no backup"


with tempfile.TemporaryDirectory(dir=access_support.WORK_DIRECTORY) as mount_directory:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", mount_directory], check=True)
    access_support.WORK_DIRECTORY = mount_directory
    try:
        with MonitoredServer(log_segment_size_mb=4) as server:
            failures = list(find_failures(server))
    finally:
        subprocess.run(["umount", "--lazy", mount_directory], check=True)
exit_with_failures(failures)
