"""The faults of the randomized test. Each is a context manager: it injects on entry and heals on exit.

None restarts a node; the caller runs `cluster start` after the exit.
"""

import contextlib
import errno
import itertools

from faults.fault_group import ENGINE_TABLE_FILES, ENGINE_WAL_FILES, LOG_FILES, MODIFYING_OPERATIONS
from faults.file_damage import CONTENT_DAMAGES, NODE_FILES, damage_file, wait_for_scrubs


def choose_nodes(group, primary, generator):
    """Returns one node, a few, or all; the primary is likelier than the others."""
    return generator.choice(
        [
            [primary],
            [primary],
            generator.sample(group.nodes, 1),
            generator.sample(group.nodes, 2),
            generator.sample(group.nodes, 3),
            group.nodes,
        ]
    )


@contextlib.contextmanager
def kill_nodes(group, primary, generator):
    group.kill_nodes(nodes := choose_nodes(group, primary, generator))
    yield nodes


@contextlib.contextmanager
def cut_power(group, primary, generator):
    group.cut_power(nodes := choose_nodes(group, primary, generator), generator)
    yield nodes


@contextlib.contextmanager
def pause_nodes(group, primary, generator):
    nodes = choose_nodes(group, primary, generator)
    for node in nodes:
        node.pause()
    yield nodes
    for node in nodes:
        node.resume()


@contextlib.contextmanager
def isolate_primary(group, primary, generator):
    group.isolate_nodes([primary])
    yield group.wait_for_primary(excluded_nodes=[primary])
    group.heal_network()


@contextlib.contextmanager
def switch_over(group, primary, generator):
    """The command may refuse while another fault is active."""
    node = generator.choice(group.nodes)
    yield node, group.promote_node(node, check=False).returncode


@contextlib.contextmanager
def partition_network(group, primary, generator):
    replicas = [node for node in group.nodes if node is not primary]
    generator.shuffle(replicas)
    all_links = list(itertools.permutations(group.nodes, 2))

    def list_crossing_links(*side):
        return [
            (sender, receiver) for sender, receiver in all_links if (sender in side) != (receiver in side)
        ]

    links = generator.choice(
        [
            list_crossing_links(primary),
            list_crossing_links(replicas[0]),
            list_crossing_links(primary, replicas[0]),
            [(primary, replica) for replica in replicas],
            [(replica, primary) for replica in replicas],
            [link for link in list_crossing_links(primary) if replicas[0] not in link],
            generator.sample(all_links, len(all_links) // 3),
        ]
    )
    group.block_links(links)
    yield links
    group.heal_network()


@contextlib.contextmanager
def inject_disk_fault(group, primary, generator):
    nodes = choose_nodes(group, primary, generator)
    operations, pattern = generator.choice(
        [
            (["write"], LOG_FILES),
            (["sync"], LOG_FILES),
            (["write", "sync"], ENGINE_WAL_FILES),
            (["write", "sync", "read"], ENGINE_TABLE_FILES),
            (["sync", "sync_directory"], "*"),
            (["create", "rename", "remove"], "*"),
            (["read"], "*/*"),
            (MODIFYING_OPERATIONS, "*"),
        ]
    )
    rule = generator.choice(
        [
            {"action": "fail"},
            {"action": "fail", "fault_count": 1},
            {"action": "hang"},
            {"action": "fail", "error_number": errno.ENOSPC},
            {"action": "delay", "delay_ms": 200},
        ]
    )
    for node in nodes:
        node.disk.add_rule(operations=operations, pattern=pattern, **rule)
    yield nodes, operations, pattern, rule
    for node in nodes:
        node.disk.clear_rules()


@contextlib.contextmanager
def erase_disk(group, primary, generator):
    group.erase_disk(node := generator.choice([primary, *group.nodes]))
    yield node


@contextlib.contextmanager
def revert_disk(group, primary, generator):
    """Returns one node to the disk that it had before the last commits."""
    node = generator.choice([primary, *group.nodes])
    saved_directory = group.save_disk(node)
    group.start()
    group.wait_for_replicas()
    yield node
    group.restore_disk(node, saved_directory)


@contextlib.contextmanager
def damage_node_file(group, primary, generator):
    """Requires FREQUENT_SCRUB_SETTINGS. Waits for the repair, so that damage does not accumulate."""
    node = generator.choice([primary, *group.nodes])
    pattern = generator.choice([ENGINE_TABLE_FILES, "log/*.log", generator.choice(NODE_FILES)])
    yield damage_file(node.data_directory, pattern, generator.choice(CONTENT_DAMAGES), generator)
    group.start()
    group.wait_for_replicas()
    wait_for_scrubs(node)


@contextlib.contextmanager
def step_clocks(group, primary, generator):
    """Requires `group.clock_offsets`. The nodes keep their different offsets until the next step."""
    limit_seconds = generator.choice([0, 5, 3600, 400 * 86400])
    offsets = group.clock_offsets
    offsets.set_offsets(
        [generator.randint(-limit_seconds, limit_seconds) for _ in range(offsets.offset_count)])
    yield limit_seconds


TRANSIENT_FAULTS = [kill_nodes, cut_power, pause_nodes, partition_network, inject_disk_fault, switch_over]
# The promises cover the loss of one disk at a time.
DISK_LOSS_FAULTS = [erase_disk, revert_disk]
