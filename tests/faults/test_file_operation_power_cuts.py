"""Power cuts at the rare disk requests of flush, compaction, rotation, purge, recovery and seeding."""

import time

import pytest

from faults.fault_group import MODIFYING_OPERATIONS, RAPID_PURGE_SETTINGS
from faults.large_transaction import GenerationWriter, create_tables

NAME_OPERATIONS = ["create", "rename", "remove", "sync_directory"]
# Operations, file pattern, and the limit of the number of requests that pass first.
TRIGGERS = [
    (NAME_OPERATIONS, "*", 30),
    (NAME_OPERATIONS, "engine*", 12),
    (["write", "sync"], "engine/MANIFEST*", 6),
    (["write", "sync"], "*.sst", 8),
    (MODIFYING_OPERATIONS, "*", 300),
]
# The power is cut after this time even if the node has not made the request.
TRIGGER_TIMEOUT_SECONDS = 1.5


def add_random_trigger(node, generator):
    operations, pattern, skip_limit = generator.choice(TRIGGERS)
    rule = {"action": generator.choice(["hang", "hang_after"]), "skip_count": generator.randrange(skip_limit)}
    print(node, operations, pattern, rule)
    node.disk.add_rule(operations=operations, pattern=pattern, **rule)


def crash_at_trigger(group, node, generator):
    """A kill keeps the unsynced changes, so that a later cut can lose those of several process lifetimes."""
    deadline = time.monotonic() + TRIGGER_TIMEOUT_SECONDS
    while not node.disk.get_injected_fault_count() and time.monotonic() < deadline:
        time.sleep(0.01)
    assert node.get_pid(), f"{node} has exited:\n{group.get_output_path(node).read_text()[-1000:]}"
    group.kill_nodes([node]) if generator.random() < 0.25 else group.cut_power([node], generator)


def start_busy_scenario(start_fault_group, start_scenario, node_count, seed):
    group = start_fault_group(node_count, memory_budget_mb=128, **RAPID_PURGE_SETTINGS)
    create_tables(group)
    scenario = start_scenario(group, seed, minimum_pause_seconds=0.02, connections=300, rate=3000)
    if seed % 2:
        scenario.add_client(GenerationWriter(group, seed, size_mb=4))
    return scenario


@pytest.mark.parametrize(
    "seed, round_count", [(0, 5), *(pytest.param(seed, 40, marks=pytest.mark.long) for seed in range(1, 13))]
)
def test_single_node(start_fault_group, start_scenario, seed, round_count):
    scenario = start_busy_scenario(start_fault_group, start_scenario, 1, seed)
    group, generator = scenario.group, scenario.generator
    (node,) = group.nodes
    for _ in range(round_count):
        add_random_trigger(node, generator)
        crash_at_trigger(group, node, generator)
        for _ in range(generator.randrange(4)):
            add_random_trigger(node, generator)
            group.launch_node(node)
            crash_at_trigger(group, node, generator)
        group.start()
        scenario.wait_for_commits()
    scenario.finish()


@pytest.mark.long
@pytest.mark.parametrize("seed", range(8))
def test_replica_that_is_being_seeded(start_fault_group, start_scenario, seed):
    scenario = start_busy_scenario(start_fault_group, start_scenario, 4, seed)
    group, generator = scenario.group, scenario.generator
    for _ in range(20):
        node = generator.choice(group.nodes)
        group.erase_disk(node, keeps_configuration=True)
        for _ in range(generator.randint(1, 4)):
            add_random_trigger(node, generator)
            group.launch_node(node)
            crash_at_trigger(group, node, generator)
        group.start()
        group.wait_for_voters()
        scenario.wait_for_commits()
    scenario.finish()
