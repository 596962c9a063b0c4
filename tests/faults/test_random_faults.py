"""Random faults, alone and in pairs, while every client records its history (P1 to P6, H6 to H10)."""

import contextlib
import json
import subprocess
import time

import pytest

from faults.fault_group import RAPID_PURGE_SETTINGS
from faults.large_transaction import GenerationReader, GenerationWriter, create_tables
from faults.list_append_checker import READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE
from faults.log_checker import normalize_record, read_logs
from faults.random_faults import DISK_LOSS_FAULTS, TRANSIENT_FAULTS, cut_power, isolate_primary
from support.paths import TALLYDB_EXECUTABLE
from support.waiting import wait_until

ISOLATION_LEVELS = [SERIALIZABLE, READ_COMMITTED, REPEATABLE_READ]
# Some faults end before an election can start, and others outlast it.
FAULT_DURATIONS_SECONDS = [0.1, 0.8, 1.5, 3]


def run_faults(scenario, faults):
    """Injects `faults` one after the other, heals them, and waits until the whole group works again."""
    group, generator = scenario.group, scenario.generator
    primary = group.wait_for_primary()
    with contextlib.ExitStack() as active_faults:
        for fault in faults:
            print(
                time.strftime("%T"),
                f"primary={primary}",
                fault.__name__,
                active_faults.enter_context(fault(group, primary, generator)),
                flush=True,
            )
            time.sleep(generator.choice(FAULT_DURATIONS_SECONDS))
    group.start()
    scenario.wait_for_clients()
    group.wait_for_voters()


def start_random_scenario(start_fault_group, start_scenario, seed, **load):
    group = start_fault_group(disk_timeout_ms=2000, **(RAPID_PURGE_SETTINGS if seed % 2 else {}))
    group.insert_proxy()
    return start_scenario(group, seed, ISOLATION_LEVELS[seed % len(ISOLATION_LEVELS)], **load)


@pytest.mark.parametrize("seed", [0, 1, pytest.param(2, marks=pytest.mark.long)])
def test_each_fault_alone(start_fault_group, start_scenario, seed):
    scenario = start_random_scenario(start_fault_group, start_scenario, seed)
    for fault in TRANSIENT_FAULTS + DISK_LOSS_FAULTS:
        run_faults(scenario, [fault])
    scenario.finish()


@pytest.mark.long
@pytest.mark.parametrize("seed", range(100, 112))
@pytest.mark.parametrize(
    "load, large_size_mb",
    [
        pytest.param({}, 0, id="light"),
        pytest.param({"connections": 1000, "rate": 5000}, 0, id="heavy"),
        pytest.param({"minimum_pause_seconds": 0.02}, 8, id="large_transactions"),
    ],
)
def test_combined_faults(start_fault_group, start_scenario, seed, load, large_size_mb):
    scenario = start_random_scenario(start_fault_group, start_scenario, seed, **load)
    generator = scenario.generator
    if large_size_mb:
        create_tables(scenario.group)
        scenario.group.wait_for_replicas()
        scenario.add_client(GenerationWriter(scenario.group, seed, large_size_mb))
        scenario.add_client(GenerationReader(scenario.group, large_size_mb))
    for _ in range(15):
        disk_losses = generator.sample(DISK_LOSS_FAULTS, 1 if generator.random() < 0.3 else 0)
        run_faults(scenario, disk_losses + generator.sample(TRANSIENT_FAULTS, generator.randint(1, 2)))
    scenario.finish()


def test_log_follower_prints_exactly_the_final_log(start_fault_group, start_scenario, tmp_path):
    """H8: no printed transaction is lost later, and none is skipped or repeated."""
    group = start_fault_group()
    group.insert_proxy()
    scenario = start_scenario(group, seed=1)
    command = [TALLYDB_EXECUTABLE, "log", "dump", "--follow", "--dir", group.directory]
    output_path = tmp_path / "changes.jsonl"
    with output_path.open("w") as output, subprocess.Popen(command, stdout=output) as follower:
        try:
            for fault in (isolate_primary, cut_power, isolate_primary):
                run_faults(scenario, [fault])
            last_index = group.get_node_status(group.wait_for_primary())["applied_index"]
            wait_until(
                lambda: any(record["index"] > last_index for record in read_records(output_path)),
                f"the follower passes index {last_index}",
            )
        finally:
            follower.kill()
    scenario.finish()
    records = read_records(output_path)
    assert records == read_logs(group.nodes[:1])[0][: len(records)]


def read_records(path):
    return [normalize_record(json.loads(line)) for line in path.read_text().split("\n")[:-1]]
