"""Runs `tallydb proxy` in front of a replica group."""

import socket
import subprocess

from support.paths import TALLYDB_EXECUTABLE
from support.ports import PortBlock
from support.replica_group import HOST
from support.waiting import wait_until


class ProxyProcess:
    """A context manager with the client interface of `group`. `arguments` go to the proxy."""

    def __init__(self, group, *arguments, executable=TALLYDB_EXECUTABLE):
        self._group = group
        self._port_block = PortBlock()
        self.ports = [self._port_block.base_port + index for index in range(len(group.full_nodes))]
        self._port_list = ",".join(map(str, self.ports))
        self._command = [executable, "proxy", f"--listen-port={self.ports[0]}", *arguments]

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *exception):
        self.kill()
        self._port_block.close()

    def start(self):
        self._process = subprocess.Popen(self._command, env=self._group.get_environment())
        wait_until(lambda: socket.create_connection((HOST, self.ports[-1])), "the proxy listens",
                   ignored_errors=ConnectionRefusedError).close()

    def get_pid(self):
        return self._process.pid

    def kill(self):
        self._process.kill()
        self._process.wait()

    def get_environment(self):
        return {**self._group.get_environment(), "PGPORT": self._port_list}

    def connect(self, **options):
        return self._group.connect(port=self._port_list, **options)
