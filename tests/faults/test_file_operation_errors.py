"""Fails each file operation of a scenario in turn. Answers are right or refused, and the group recovers."""

import itertools

import pytest

from faults.fault_group import MODIFYING_OPERATIONS
from faults.storage_scenarios import inject_no_fault, start_storage_scenarios

SHARD_COUNT = 4


def run_large_commit(scenarios, fail_operation):
    scenarios.run_large_commit(fail_operation([scenarios.group.wait_for_primary().disk]))


def run_large_commit_with_repeated_read_error(scenarios, fail_operation):
    """The engine repeats a read twice, so RocksDB sees only the third error."""
    disks = [scenarios.group.wait_for_primary().disk]
    scenarios.run_large_commit(fail_operation(disks, operations=["read"], pattern="*.sst", fault_count=3))


def run_prepare(scenarios, fail_operation):
    scenarios.run_prepare(fail_operation([scenarios.group.wait_for_primary().disk]))


def run_seed_of_new_node(scenarios, fail_operation):
    node = scenarios.group.get_replicas()[0]
    scenarios.run_seed(node, fail_operation([node.disk]), keeps_log=False)


def run_seed_of_lost_engine(scenarios, fail_operation):
    node = scenarios.group.get_replicas()[0]
    scenarios.run_seed(node, fail_operation([node.disk]), keeps_log=True)


def run_seed_with_failing_donor(scenarios, fail_operation):
    node = scenarios.group.get_replicas()[0]
    disks = [donor.disk for donor in scenarios.group.nodes if donor is not node]
    scenarios.run_seed(node, fail_operation(disks, pattern="checkpoints*"), keeps_log=True)


def run_backup(scenarios, fail_operation):
    node = scenarios.group.nodes[0]
    scenarios.run_large_commit(inject_no_fault)
    scenarios.check_all_nodes()
    if not scenarios.run_backup(node, fail_operation([scenarios.repository_disk])):
        assert scenarios.run_backup(node, inject_no_fault)
    scenarios.repository_disk.disable_rules()
    assert scenarios.run_restore(inject_no_fault)


def run_restore(scenarios, fail_operation):
    assert scenarios.repository.exists() or scenarios.run_backup(scenarios.group.nodes[0], inject_no_fault)
    is_restored = scenarios.run_restore(fail_operation([scenarios.repository_disk]))
    assert is_restored or scenarios.repository_disk.get_injected_fault_count()


SCENARIOS = [run_large_commit, run_large_commit_with_repeated_read_error, run_prepare, run_seed_of_new_node,
             run_seed_of_lost_engine, run_seed_with_failing_donor, run_backup, run_restore]


def run_trial(scenarios, run_scenario, skip_count):
    """Returns whether the scenario had more than `skip_count` operations, so that one failed."""
    failing_disks = []

    def fail_operation(disks, **fields):
        failing_disks.extend(disks)
        rule = {"operations": ["read", *MODIFYING_OPERATIONS], "fault_count": 1, **fields}
        return lambda: [disk.add_rule("fail", skip_count=skip_count, **rule) for disk in disks]

    print(f"skip_count={skip_count}")
    run_scenario(scenarios, fail_operation)
    has_failed = False
    for disk in failing_disks:
        disk.disable_rules()
        has_failed |= disk.get_injected_fault_count() > 0
        disk.clear_rules()
    scenarios.check_all_nodes()
    return has_failed


@pytest.mark.long
@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
@pytest.mark.parametrize("run_scenario", SCENARIOS)
def test_every_operation(start_fault_group, run_scenario, shard_index):
    with start_storage_scenarios(start_fault_group) as scenarios:
        trials = (run_trial(scenarios, run_scenario, skip_count)
                  for skip_count in itertools.count(shard_index, SHARD_COUNT))
        failure_count = sum(itertools.takewhile(bool, trials))
        assert failure_count > 0
        scenarios.finish()
    print(f"result: {failure_count} operations failed in turn")


def test_sample_of_operations(start_fault_group):
    with start_storage_scenarios(start_fault_group) as scenarios:
        for run_scenario, skip_count in [(run_large_commit_with_repeated_read_error, 8), (run_prepare, 90),
                                         (run_seed_of_lost_engine, 80), (run_backup, 30), (run_restore, 40)]:
            assert run_trial(scenarios, run_scenario, skip_count)
        scenarios.finish()
