"""A replica group whose disks and peer network the test controls."""

import os
import shutil
import signal
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

from faults.peer_proxy import PeerProxy
from support.power_loss_disk import PowerLossDisk
from support.replica_group import HOST, ReplicaGroup, signal_nodes, wait_for_exit

# The ports of a PortBlock that six nodes do not use for SQL, peers or HTTP.
PEER_LISTEN_PORT_OFFSETS = [26, 27, 28, 29, 30, 19]
RAPID_PURGE_SETTINGS = {"log_segment_size_mb": 1, "log_retention_seconds": 1, "engine_sync_interval_ms": 500}
CONFIGURATION_FILES = ["tallydb.toml", "group.pem"]
LOG_FILES = "log/*"
ENGINE_WAL_FILES = "engine/*.log"
ENGINE_TABLE_FILES = "engine/*.sst"
MODIFYING_OPERATIONS = ["write", "allocate", "sync", "create", "rename", "remove", "sync_directory"]


def sync_tree(directory):
    for path in [directory, *directory.rglob("*")]:
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)


class FaultGroup(ReplicaGroup):
    """With `has_simulated_disks`, each node runs on a PowerLossDisk, `node.disk`."""

    def __init__(self, directory, node_count=4, has_simulated_disks=True, **settings):
        super().__init__(directory, node_count, **settings)
        self.has_simulated_disks = has_simulated_disks
        self.node_environment = None  # For the nodes that `start` starts.
        self._running_nodes = set()
        self._proxy = None
        self._disks = []
        for node in self.nodes if has_simulated_disks else []:
            node.disk = PowerLossDisk(node.data_directory)
            self._disks.append(node.disk)

    def start(self, **options):
        self.check_no_node_has_crashed()
        super().start(**{"env": self.node_environment, **options})
        self._running_nodes = {node for node in self.nodes if node.get_pid()}

    def launch_node(self, node, **options):
        """Starts only `node`, and returns its process without waiting for it."""
        with self.get_output_path(node).open("a") as output:
            process = subprocess.Popen(
                [self.executable, "server", "--data-dir", node.data_directory],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                **options,
            )
        node.last_pid = process.pid
        return process

    def get_output_path(self, node):
        return self.directory / f"{node}.log"

    def check_no_node_has_crashed(self):
        for node in self._running_nodes:
            assert node.get_pid(), f"{node} has exited:\n{self.get_output_path(node).read_text()[-2000:]}"

    def stop(self):
        self.check_no_node_has_crashed()
        self._running_nodes = set()
        super().stop()

    def verify_nodes(self, nodes):
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda node: node.verify(), nodes))

    def close(self):
        super().close()
        for resource in filter(None, [self._proxy, *self._disks]):
            resource.close()

    def kill(self):
        self.kill_nodes(self.nodes)

    def kill_nodes(self, nodes):
        """Kills all `nodes` at once, and removes the fault rules of their disks."""
        self._running_nodes -= {node for node in nodes if node.get_pid()}
        pids = signal_nodes(nodes, signal.SIGKILL)
        for node in nodes if self.has_simulated_disks else []:
            node.disk.clear_rules(fails_held_requests=True)
        for pid in pids:
            wait_for_exit(pid)

    def cut_power(self, nodes, generator):
        """Kills `nodes`. Each disk loses all its unsynced changes or a random subset of them."""
        self.kill_nodes(nodes)
        for node in nodes:
            node.disk.cut_power(generator.getrandbits(32) if generator.random() < 0.75 else None)

    def erase_disk(self, node, keeps_configuration=False):
        """Behind a proxy the configuration stays, because `cluster start` does not know the listen port."""
        self.kill_nodes([node])
        for path in node.data_directory.iterdir():
            if not ((keeps_configuration or self._proxy) and path.name in CONFIGURATION_FILES):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        sync_tree(node.data_directory)

    def save_disk(self, node, name="saved"):
        """Kills `node` and returns the path of a copy of its disk."""
        self.kill_nodes([node])
        return shutil.copytree(node.data_directory, self.directory / f"{name}-{node}")

    def restore_disk(self, node, saved_directory):
        self.erase_disk(node)
        shutil.copytree(saved_directory, node.data_directory, dirs_exist_ok=True)
        shutil.rmtree(saved_directory)
        sync_tree(node.data_directory)

    def insert_proxy(self):
        """Restarts the nodes behind a PeerProxy, which `block_links` requires."""
        self.kill()
        routes = []
        for node in self.nodes:
            path = node.data_directory / "tallydb.toml"
            advertised_port = int(tomllib.loads(path.read_text())["peer_address"].rpartition(":")[2])
            listen_port = self.base_port + PEER_LISTEN_PORT_OFFSETS[node.index]
            with path.open("a") as file:
                print(f'peer_listen_address = "{HOST}:{listen_port}"', file=file)
            sync_tree(node.data_directory)
            routes.append((advertised_port, listen_port, str(node.data_directory / "tallydb.pid")))
        self._proxy = PeerProxy(routes)
        self.start()

    def block_links(self, links):
        """Blocks exactly the (sender, receiver) pairs of nodes in `links`."""
        self._proxy.block_links((sender.index, receiver.index) for sender, receiver in links)

    def isolate_nodes(self, nodes):
        """Blocks both directions between `nodes` and all other nodes."""
        self.block_links(
            (sender, receiver)
            for sender in self.nodes
            for receiver in self.nodes
            if (sender in nodes) != (receiver in nodes)
        )

    def heal_network(self):
        self.block_links([])
