"""A TCP proxy in front of each node's peer port that can block any direction between two nodes.

The proxy is a separate process, so that the test's threads do not delay the peers' messages.
A blocked direction holds its bytes, as TCP does while packets are lost.
"""

import asyncio
import contextlib
import json
import os
import re
import subprocess
import sys
from pathlib import Path

HOST = "127.0.0.1"
CHUNK_SIZE_BYTES = 1 << 20


class PeerProxy:
    """`routes[i]` is (advertised port, listen port, pid file) of node i."""

    def __init__(self, routes):
        self._process = subprocess.Popen(
            [sys.executable, __file__, json.dumps(routes)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.block_links([])

    def block_links(self, links):
        """Replaces the set of blocked (sender index, receiver index) pairs."""
        print(json.dumps(list(links)), file=self._process.stdin, flush=True)
        assert self._process.stdout.readline(), f"the proxy exited with {self._process.wait()}"

    def close(self):
        self._process.communicate()


def find_owner_index(local_port, remote_port, pid_paths):
    """Returns the index of the node that owns a loopback connection, or None for another program."""
    listing = subprocess.run(
        ["ss", "-Htne", "sport", f":{local_port}", "dport", f":{remote_port}"],
        capture_output=True,
        text=True,
        check=True,
    ).stdout
    inode = re.search(r"ino:(\d+)", listing)
    for index, pid_path in enumerate(pid_paths if inode else []):
        # `find` reads the links, because a readlink call in this process waits for the interpreter lock.
        with contextlib.suppress(OSError):
            directory = f"/proc/{Path(pid_path).read_text().strip()}/fd"
            command = ["find", directory, "-lname", rf"socket:\[{inode[1]}\]", "-print", "-quit"]
            if subprocess.run(command, capture_output=True).stdout:
                return index
    return None


class ProxyServer:
    def __init__(self, routes):
        self._routes = routes
        self._blocked_links = set()
        self._links_changed = asyncio.Condition()

    async def serve_commands(self):
        for index, (advertised_port, _, _) in enumerate(self._routes):
            await asyncio.start_server(
                lambda *streams, index=index: self._relay(index, *streams),
                HOST,
                advertised_port,
                limit=CHUNK_SIZE_BYTES,
            )
        while line := await asyncio.to_thread(sys.stdin.readline):
            async with self._links_changed:
                self._blocked_links = {tuple(link) for link in json.loads(line)}
                self._links_changed.notify_all()
            print("ok", flush=True)
        os._exit(0)  # Closes the relayed connections without waiting for blocked ones.

    async def _relay(self, server_index, client_reader, client_writer):
        advertised_port, listen_port, _ = self._routes[server_index]
        with contextlib.closing(client_writer), contextlib.suppress(OSError):
            server_reader, server_writer = await asyncio.open_connection(
                HOST, listen_port, limit=CHUNK_SIZE_BYTES
            )
            client_index = await asyncio.to_thread(
                find_owner_index,
                client_writer.get_extra_info("peername")[1],
                advertised_port,
                [pid_path for _, _, pid_path in self._routes],
            )
            await asyncio.gather(
                self._forward(client_reader, server_writer, (client_index, server_index)),
                self._forward(server_reader, client_writer, (server_index, client_index)),
            )

    async def _forward(self, reader, writer, link):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                chunk = await reader.read(CHUNK_SIZE_BYTES)
                async with self._links_changed:
                    await self._links_changed.wait_for(lambda: link not in self._blocked_links)
                if not chunk:
                    return
                writer.write(chunk)
                await writer.drain()


if __name__ == "__main__":
    asyncio.run(ProxyServer(json.loads(sys.argv[1])).serve_commands())
