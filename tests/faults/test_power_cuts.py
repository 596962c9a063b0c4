"""Power cuts at the boundaries of the commit stages and during recovery (P1 to P5, H1 to H5, H30 to H32).

A hung disk request stops the unmodified server at a boundary, and the power is cut while it hangs.
"""

import collections
import time

import pytest

from faults.fault_group import ENGINE_TABLE_FILES, ENGINE_WAL_FILES, LOG_FILES, MODIFYING_OPERATIONS
from support.waiting import wait_until

Boundary = collections.namedtuple("Boundary", "is_on_primary action operation pattern")

BOUNDARIES = {
    "sequenced": Boundary(True, "hang", "write", ENGINE_WAL_FILES),
    "engine_prepare_written": Boundary(True, "hang_after", "write", ENGINE_WAL_FILES),
    "engine_prepared": Boundary(True, "hang", "write", LOG_FILES),
    "log_written": Boundary(True, "hang", "sync", LOG_FILES),
    "log_synced": Boundary(True, "hang_after", "sync", LOG_FILES),
    "sent_to_replicas": Boundary(False, "hang", "write", LOG_FILES),
    "written_on_replicas": Boundary(False, "hang", "sync", LOG_FILES),
    "synced_on_majority": Boundary(False, "hang_after", "sync", LOG_FILES),
}
# The engine's WAL receives prepares and commits alternately, so a random number of skipped writes
# also stops the first two boundaries before and after an engine commit.
MAXIMUM_SKIP_COUNT = 5
COMMITTERS = {"connections": 3000, "rate": 0}
# Lets the stages that still run, and the clients, advance as far as they can.
SETTLING_SECONDS = 0.1
QUEUEING_SECONDS = 2
TRANSFER_MEMO = b"payment for order"


def stop_at_boundary(scenario, boundary):
    """Returns the primary, once it or each replica hangs at `boundary`."""
    primary = scenario.group.wait_for_primary()
    nodes = [node for node in scenario.group.nodes if (node is primary) == boundary.is_on_primary]
    for node in nodes:
        node.disk.add_rule(
            boundary.action,
            [boundary.operation],
            boundary.pattern,
            skip_count=scenario.generator.randint(0, MAXIMUM_SKIP_COUNT),
        )
    # Two hung replicas stop the commits, and then the third can be left without a request.
    wait_until(
        lambda: 2 * sum(node.disk.get_injected_fault_count() > 0 for node in nodes) > len(nodes),
        f"{nodes} hang at {boundary}",
    )
    time.sleep(SETTLING_SECONDS)
    return primary


def cut_during_recovery(scenario, nodes):
    """Starts `nodes`, and cuts their power again at a random one of their first disk changes."""
    for node in nodes:
        node.disk.add_rule(
            scenario.generator.choice(["hang", "hang_after"]),
            MODIFYING_OPERATIONS,
            skip_count=scenario.generator.randrange(40),
        )
        scenario.group.launch_node(node)
    wait_until(lambda: any(node.disk.get_injected_fault_count() for node in nodes), "a recovering node hangs")
    scenario.group.cut_power(nodes, scenario.generator)


def cut_and_restart(scenario, boundary, cuts_all_nodes, interrupts_recovery):
    """Returns the number of prepared engine transactions by their outcome in the old primary's recovery."""
    group = scenario.group
    wait_until(
        lambda: any(
            report.get("session_count", 0) >= COMMITTERS["connections"]
            for report in group.get_status()["nodes"]
        ),
        "every committer has reconnected",
    )
    primary = stop_at_boundary(scenario, boundary) if boundary else group.wait_for_primary()
    nodes = group.nodes if cuts_all_nodes else [primary]
    group.cut_power(nodes, scenario.generator)
    for node in group.nodes:
        node.disk.clear_rules()
    if interrupts_recovery:
        cut_during_recovery(scenario, nodes)
    group.verify_nodes([primary])
    group.start()
    scenario.wait_for_commits()
    wait_until(
        lambda: (status := group.get_node_status(primary))["role"] in ("primary", "replica")
        and status["recovery_in_doubt_count"] == 0,
        f"{primary} has resolved its prepared transactions",
    )
    status = group.get_node_status(primary)
    return collections.Counter(
        {outcome: status[f"recovery_{outcome}_count"] for outcome in ("committed", "rolled_back")}
    )


@pytest.mark.parametrize(
    "node_count, cuts_all_nodes, sync_engine_prepare",
    [
        pytest.param(1, True, True, id="single_node-synced_prepare"),
        pytest.param(4, False, False, id="primary", marks=pytest.mark.long),
        pytest.param(4, True, False, id="all_nodes"),
        pytest.param(1, True, False, id="single_node", marks=pytest.mark.long),
        pytest.param(4, False, True, id="primary-synced_prepare", marks=pytest.mark.long),
        pytest.param(4, True, True, id="all_nodes-synced_prepare", marks=pytest.mark.long),
    ],
)
def test_cut_at_each_boundary(
    start_fault_group, start_scenario, node_count, cuts_all_nodes, sync_engine_prepare
):
    group = start_fault_group(node_count, sync_engine_prepare=sync_engine_prepare)
    scenario = start_scenario(group, seed=1, **COMMITTERS)
    outcome_counts = collections.Counter()
    for name, boundary in BOUNDARIES.items():
        if boundary.is_on_primary or node_count > 1:
            counts = cut_and_restart(scenario, boundary, cuts_all_nodes, interrupts_recovery=False)
            print(name, dict(counts))
            outcome_counts += counts
    for boundary in (BOUNDARIES["engine_prepared"], BOUNDARIES["log_synced"]):
        cut_and_restart(scenario, boundary, cuts_all_nodes, interrupts_recovery=True)
    scenario.finish()
    # An unsynced prepare survives a cut only by chance.
    if sync_engine_prepare:
        assert outcome_counts["committed"] > 0
        # The replicas can hold every entry that a primary has prepared.
        assert outcome_counts["rolled_back"] > 0 or node_count > 1


@pytest.mark.long
@pytest.mark.parametrize("node_count, is_on_primary", [(1, True), (4, True), (4, False)])
def test_cut_while_later_batches_overtake_the_end_marker(
    start_fault_group, start_scenario, node_count, is_on_primary
):
    scenario = start_scenario(start_fault_group(node_count), seed=1, **COMMITTERS)
    for action, operation in (("hang", "write"), ("hang", "sync"), ("hang_after", "sync")):
        boundary = Boundary(is_on_primary, action, operation, "log/end_marker")
        cut_and_restart(scenario, boundary, cuts_all_nodes=True, interrupts_recovery=False)
    scenario.finish()


@pytest.mark.long
@pytest.mark.parametrize("seed", range(50))
def test_twenty_random_cuts(start_fault_group, start_scenario, seed):
    """The 50 seeds make 1,000 cuts with 3,000 committers, not counting the cuts during recovery."""
    group = start_fault_group(
        sync_engine_prepare=seed % 2 == 0,
        log_segment_size_mb=1,
        engine_sync_interval_ms=2000,
        log_retention_seconds=3600,
    )
    scenario = start_scenario(group, seed, **COMMITTERS)
    generator = scenario.generator
    outcome_counts = collections.Counter()
    for _ in range(20):
        outcome_counts += cut_and_restart(
            scenario,
            generator.choice([None, *BOUNDARIES.values()]),
            cuts_all_nodes=generator.random() < 0.6,
            interrupts_recovery=generator.random() < 0.25,
        )
    report = scenario.finish()
    print(
        f"result: {dict(outcome_counts)} commit_count={report['commit_count']} "
        f"unknown_outcome_count={report['unknown_outcome_count']}"
    )


def count_transfers_in_engine_wal(node):
    return sum(path.read_bytes().count(TRANSFER_MEMO) for path in node.data_directory.glob(ENGINE_WAL_FILES))


@pytest.mark.parametrize("node_count", [1, pytest.param(4, marks=pytest.mark.long)])
def test_cut_with_nearly_every_committer_between_prepare_and_log(
    start_fault_group, start_scenario, node_count
):
    group = start_fault_group(node_count, memory_budget_mb=1024)
    scenario = start_scenario(group, seed=1, workload="transfer_uniform", accounts=300_000, **COMMITTERS)
    # The committers first queue up behind a hung engine write, and then advance together to a hung log write.
    primary = stop_at_boundary(scenario, BOUNDARIES["sequenced"])
    time.sleep(QUEUEING_SECONDS)
    initial_count = count_transfers_in_engine_wal(primary)
    primary.pause()
    primary.disk.clear_rules()
    for node in group.nodes:
        node.disk.add_rule("hang", ["write"], LOG_FILES)
    primary.resume()
    wait_until(
        lambda: count_transfers_in_engine_wal(primary) - initial_count > 0.9 * COMMITTERS["connections"],
        "90% of the committers are prepared in the engine",
    )
    print(f"prepared_count={count_transfers_in_engine_wal(primary) - initial_count}")
    group.cut_power(group.nodes, scenario.generator)
    scenario.finish()


@pytest.mark.parametrize(
    "operation, pattern",
    [
        ("sync", LOG_FILES),
        pytest.param("sync_directory", "*", marks=pytest.mark.long),
        pytest.param("sync", ENGINE_TABLE_FILES, marks=pytest.mark.long),
    ],
)
def test_scenario_fails_if_a_sync_has_no_effect(start_fault_group, start_scenario, operation, pattern):
    """Shows that the other tests would notice a missing sync in the server."""
    group = start_fault_group(node_count=1, log_segment_size_mb=1, log_retention_seconds=0)
    (node,) = group.nodes
    scenario = start_scenario(group, seed=1)
    node.disk.add_rule("ignore", [operation], pattern)
    initial_index = group.get_node_status(node)["last_log_index"]
    node.disk.wait_for_fault()
    wait_until(
        lambda: group.get_node_status(node)["engine_durable_index"] > initial_index or pattern == LOG_FILES,
        "the engine has synced",
    )
    scenario.wait_for_clients()
    group.kill()
    node.disk.cut_power()
    with pytest.raises(AssertionError, match="P[1-6]|ledger check failed|unexpected answer|cluster start"):
        scenario.finish()
