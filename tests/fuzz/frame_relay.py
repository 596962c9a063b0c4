"""Carries client connections as channels of the proxy's protocol, and mixes in unexpected frames."""

import contextlib
import select
import socket
import struct
import threading

from support.replica_group import HOST

MULTIPLEX_REQUEST = struct.pack("!IHH", 8, 1234, 21569)
OPEN, DATA, WINDOW_UPDATE, CLOSE = 1, 2, 3, 4
WINDOW_SIZE_BYTES = 64 << 10
CLIENT_CHANNEL_ID = 1


def encode_frame(channel_id, frame_type, size_bytes=0, data=b""):
    return struct.pack("!II", channel_id, frame_type << 24 | size_bytes) + data


class FrameRelay:
    """A context manager with the `connect` method of `node`, for one connection."""

    def __init__(self, node, random):
        self._node, self._random = node, random
        self._listener = socket.create_server((HOST, 0))
        self._thread = threading.Thread(target=self._relay_connection)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *exception):
        self._thread.join()
        self._listener.close()

    def connect(self, **options):
        return self._node.connect(port=self._listener.getsockname()[1], **options)

    def _generate_extra_frame(self):
        """Most such frames are valid, and concern channels that have not logged in."""
        random = self._random
        if random.random() < 0.97:
            channel_id, data = random.getrandbits(31) + 2, random.randbytes(random.choice([0, 3, 40]))
            frames = [encode_frame(channel_id, OPEN), encode_frame(channel_id, DATA, len(data), data),
                      encode_frame(channel_id, WINDOW_UPDATE), encode_frame(channel_id, CLOSE)]
            return b"".join(random.sample(frames, random.randint(1, 4)))
        return encode_frame(random.randrange(3), random.randrange(6),
                            random.choice([0, WINDOW_SIZE_BYTES + 1, (1 << 24) - 1]))

    def _relay_connection(self):
        with (self._listener.accept()[0] as client, contextlib.suppress(ConnectionError),
              socket.create_connection((HOST, self._node.sql_port)) as server):
            for stream in (client, server):
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            server.sendall(MULTIPLEX_REQUEST)
            assert server.recv(1) == b"M"
            server.sendall(encode_frame(CLIENT_CHANNEL_ID, OPEN))
            while True:
                if client in select.select([client, server], [], [])[0]:
                    if not (data := client.recv(self._random.choice([7, 100, 4000]))):
                        return
                    extra_frame = self._generate_extra_frame()
                    server.sendall(encode_frame(CLIENT_CHANNEL_ID, DATA, len(data), data) + extra_frame)
                    if extra_frame == encode_frame(CLIENT_CHANNEL_ID, CLOSE):
                        return  # The protocol has no reply to a close frame.
                elif not self._forward_frame(server, client):
                    return

    @staticmethod
    def _forward_frame(server, client):
        """Returns whether the client's channel is still open."""
        if len(header := server.recv(8, socket.MSG_WAITALL)) < 8:
            return False
        channel_id, frame_type, size_bytes = int.from_bytes(header[:4]), header[4], int.from_bytes(header[5:])
        if frame_type == DATA:
            data = server.recv(size_bytes, socket.MSG_WAITALL)
            if channel_id == CLIENT_CHANNEL_ID:
                client.sendall(data)
                server.sendall(encode_frame(channel_id, WINDOW_UPDATE, size_bytes))
        return (channel_id, frame_type) != (CLIENT_CHANNEL_ID, CLOSE)
