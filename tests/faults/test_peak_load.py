"""Power cuts while 3,000 connections offer the peak load of 40,000 commits/s (P1 to P6).

The tests print the rate that the machine has reached before each cut. They do not check it.
"""

import collections
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.fault_group import LOG_FILES
from faults.large_history_checker import (
    check_node_tables,
    check_stopped_nodes,
    compare_log_digests,
    count_commits_before,
    finish_scenario,
)
from faults.large_transaction import GenerationReader, create_tables, read_generation, write_generation
from faults.test_large_transaction_faults import PHASES
from faults.test_power_cuts import BOUNDARIES, Boundary, stop_at_boundary
from support.benchmark_process import BenchmarkProcess, run_benchmark
from support.waiting import wait_until

# 2% of the transfers of `mix` are declines and duplicates.
PEAK_LOAD = {"accounts": 1_000_000, "connections": 3000, "threads": 8, "rate": 41_000,
             "event_batch_interval": 400, "failover_timeout": 300, "minimum_pause_seconds": 0.02}
# A transfer of one round trip without TLS needs fewer cores for that rate.
WORKLOADS = {"mix": {"workload": "mix", "sslmode": "require"},
             "pipelined": {"workload": "transfer_pipelined", "sslmode": "disable"}}
PEAK_SETTINGS = {"memory_budget_mb": 4096, "log_segment_size_mb": 64, "log_retention_seconds": 3600,
                 "tls_mode": "optional"}
RECOVERY_TIMEOUT_SECONDS = 300
LOAD_SECONDS = 2
LARGE_SIZE_MB = 500
END_MARKER = "log/end_marker"

# The nodes that lose power, and the disk request that hangs before; None cuts at a random moment.
CUTS = [
    ("primary", None),
    ("all", None),
    ("primary", BOUNDARIES["engine_prepared"]),
    ("all", BOUNDARIES["log_written"]),
    ("replica", None),
    ("all", Boundary(False, "hang", "sync", END_MARKER)),
    ("primary", Boundary(True, "hang", "sync", END_MARKER)),
    ("all", BOUNDARIES["synced_on_majority"]),
    ("primary", None),
    ("all", None),
]


def start_loaded_group(start_fault_group):
    group = start_fault_group(**PEAK_SETTINGS)
    run_benchmark(group, accounts=PEAK_LOAD["accounts"], duration=0, warmup=0, no_check=True)
    group.wait_for_replicas(RECOVERY_TIMEOUT_SECONDS)
    return group


def wait_for_full_load(scenario):
    def get_session_count():
        return max(report.get("session_count", 0) for report in scenario.group.get_status()["nodes"])

    scenario.group.wait_for_replicas(RECOVERY_TIMEOUT_SECONDS)
    wait_until(lambda: get_session_count() >= PEAK_LOAD["connections"], "every committer has reconnected",
               RECOVERY_TIMEOUT_SECONDS)
    scenario.wait_for_commits()
    time.sleep(LOAD_SECONDS + scenario.generator.random())


def print_result(scenario, report, cut_times):
    print(f"result: commit_count={report['commit_count']} "
          f"unknown_outcome_count={report['unknown_outcome_count']} "
          f"commits_in_last_second={count_commits_before(scenario.history_path, cut_times)}")


@pytest.mark.long
@pytest.mark.parametrize("workload", WORKLOADS)
def test_power_cuts_at_peak_load(start_fault_group, start_scenario, workload):
    group = start_loaded_group(start_fault_group)
    scenario = start_scenario(group, seed=1, **PEAK_LOAD, **WORKLOADS[workload])
    cut_times = []
    for target, boundary in CUTS:
        wait_for_full_load(scenario)
        primary = stop_at_boundary(scenario, boundary) if boundary else group.wait_for_primary()
        replica = scenario.generator.choice([node for node in group.nodes if node is not primary])
        cut_times.append(time.time())
        group.cut_power({"primary": [primary], "replica": [replica], "all": group.nodes}[target],
                        scenario.generator)
        for node in group.nodes:
            node.disk.clear_rules()
        group.start()
        print(f"{time.strftime('%T')} restarted after {target} {boundary}", flush=True)
    print(f"{time.strftime('%T')} last cut", flush=True)
    print_result(scenario, finish_scenario(scenario), cut_times)


@pytest.mark.long
@pytest.mark.parametrize("phase", ["table_file_written", "ingested"])
def test_replica_cut_in_500_mb_at_peak_load(start_fault_group, start_scenario, phase):
    group = start_loaded_group(start_fault_group)
    create_tables(group)
    with contextlib.closing(group.connect()) as connection, ThreadPoolExecutor() as executor:
        write_generation(connection, 1, LARGE_SIZE_MB)
        scenario = start_scenario(group, seed=2, **PEAK_LOAD, **WORKLOADS["pipelined"])
        reader = GenerationReader(group, LARGE_SIZE_MB)
        reader.pause_seconds = 1
        scenario.add_client(reader)
        replica = scenario.generator.choice(group.get_replicas())
        wait_for_full_load(scenario)
        replica.disk.add_rule(**PHASES[phase])
        commit = executor.submit(connection.execute, "COMMIT")
        replica.disk.wait_for_fault(RECOVERY_TIMEOUT_SECONDS)
        cut_times = [time.time()]
        group.cut_power([replica], scenario.generator)
        group.start()
        commit.result()
    group.wait_for_replicas(RECOVERY_TIMEOUT_SECONDS)
    for node in group.nodes:
        with node.connect() as connection:
            assert read_generation(connection, LARGE_SIZE_MB) == 1, f"P1: {node} lacks the large transaction"
    print(f"{time.strftime('%T')} last cut", flush=True)
    print_result(scenario, finish_scenario(scenario), cut_times)


@pytest.mark.long
def test_checks_detect_an_ignored_log_sync(start_fault_group):
    """The benchmark's own check is off, so that only the history can show the loss."""
    group = start_fault_group()
    history_path = group.directory / "history.csv"
    with BenchmarkProcess(group, history=history_path, accounts=1000, rate=500, no_check=True) as benchmark:
        benchmark.wait_for_commits()
        for node in group.nodes:
            node.disk.add_rule("ignore", ["sync"], LOG_FILES)
        benchmark.wait_for_commits()
        group.kill()
        for node in group.nodes:
            node.disk.cut_power()
        group.start()
        benchmark.wait_for_commits()
        benchmark.finish()
    group.wait_for_replicas()
    with pytest.raises(AssertionError, match="P1/P2: ledger"):
        check_node_tables(history_path, group.nodes)


@pytest.mark.long
def test_checks_detect_planted_errors(start_fault_group, start_scenario):
    group = start_fault_group(node_count=1)
    scenario = start_scenario(group, seed=1)
    scenario.stop_clients()
    lines = scenario.history_path.read_text().splitlines(keepends=True)
    id_counts = collections.Counter(line.split(",")[1] for line in lines)
    line = next(line for line in lines if ",succeeded," in line and id_counts[line.split(",")[1]] == 1)
    wrong_histories = {"lost": [*lines, "commit,7,1,500,1,9,0,0,succeeded,00000\n"],
                       "unacknowledged": [other for other in lines if other != line]}
    paths = [group.directory / f"{name}.csv" for name in wrong_histories]
    for path, wrong_lines in zip(paths, wrong_histories.values()):
        path.write_text("".join(wrong_lines))
        with pytest.raises(AssertionError, match="P1/P2: ledger"):
            check_node_tables(path, group.nodes)
    check_node_tables(scenario.history_path, group.nodes)
    group.stop()
    check_stopped_nodes(scenario.history_path, group.nodes)
    for path in paths:
        with pytest.raises(AssertionError, match="P1: transfers in the log"):
            check_stopped_nodes(path, group.nodes)
    with pytest.raises(AssertionError, match="P1: log of node1"):
        compare_log_digests({"node0": {1: b"a", 2: b"b", 3: b"c"}, "node1": {2: b"b", 3: b"x"}})
    group.start()
    with group.connect() as connection:
        connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
    with pytest.raises(AssertionError, match="P1/P2: accounts"):
        check_node_tables(scenario.history_path, group.nodes)
