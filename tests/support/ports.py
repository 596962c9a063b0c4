"""Reservation of loopback ports that is safe across concurrent test runs."""

import random
import socket
from pathlib import Path

BLOCK_SIZE = 32
# Below the kernel's ephemeral range, so that no outgoing connection occupies a reserved port.
FIRST_EPHEMERAL_PORT = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
# With the default range, they begin at 21024, above the fixed ports of ServerNode.
BASE_PORTS = range(max(FIRST_EPHEMERAL_PORT - 11744, 1024), FIRST_EPHEMERAL_PORT - BLOCK_SIZE, BLOCK_SIZE)


class PortBlock:
    """Reserves the ports [base_port, base_port + BLOCK_SIZE - 1) until `close`.

    The reservation is a socket bound to the last port of the block; the kernel releases it if the test dies.
    """

    def __init__(self):
        for base_port in random.SystemRandom().sample(BASE_PORTS, len(BASE_PORTS)):
            reserved_port = base_port + BLOCK_SIZE - 1
            self._reservation = socket.socket()
            if try_bind(self._reservation, reserved_port) and all(
                    is_port_free(port) for port in range(base_port, reserved_port)):
                self.base_port = base_port
                return
            self._reservation.close()
        raise RuntimeError(f"no free block of {BLOCK_SIZE} ports in {BASE_PORTS}")

    def close(self):
        self._reservation.close()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()


def try_bind(listener, port):
    try:
        listener.bind(("127.0.0.1", port))
    except OSError:
        return False
    return True


def is_port_free(port):
    with socket.socket() as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return try_bind(listener, port)
