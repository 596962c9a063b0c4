"""Zones in the commands, the status and the metrics, and commits through the loss of a zone."""

import json
import shutil
import signal

import pytest

from operations.node_service import start_server, stop_server
from operations.upgrades import finalize_upgrade, restart_nodes
from support.benchmark_process import BenchmarkProcess
from support.commands import run_tallydb
from support.http_endpoints import fetch_metrics
from support.paths import TALLYDB_EXECUTABLE
from support.releases import get_release_executable
from support.replica_group import signal_nodes
from support.waiting import wait_until

OVERRIDE_FLAG = "--accept-reduced-tolerance"
ALL_ZONES_TEXT = "survives the loss of zone a or b or c."


def set_zones(group, zones, *flags, **options):
    assignments = [f"127.0.0.1:{node.sql_port}={zone}" for node, zone in zip(group.nodes, zones)]
    return run_tallydb("member", "set-zones", "--dir", group.directory, *assignments, *flags, **options)


def wait_for_status(data_directory, *expected_texts):
    def check_status():
        output = run_tallydb("status", "--data-dir", data_directory, check=False).stdout
        assert all(text in output for text in expected_texts), output
        return True

    wait_until(check_status, f"the status has {expected_texts}", ignored_errors=AssertionError)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_six_voters_commit_through_the_loss_of_the_zone_of_the_primary(start_group, signal_number):
    group = start_group(6)
    with BenchmarkProcess(group, workload="mix", accounts=2000, connections=16, rate=1000) as benchmark:
        benchmark.wait_for_commits()
        set_zones(group, "abcabc")
        wait_for_status(group.nodes[0].data_directory, "any 2 machines", ALL_ZONES_TEXT)
        zone_index = group.wait_for_primary().index % 3
        assert fetch_metrics(group.wait_for_primary())["tallydb_critical_zones"] == 0
        lost_nodes = group.nodes[zone_index::3]

        signal_nodes(lost_nodes, signal_number)

        primary = group.wait_for_primary(lost_nodes)
        benchmark.wait_for_commits()
        wait_for_status(primary.data_directory, "one more machine can stop commits", "does not respond")
        metrics = fetch_metrics(primary)
        assert (metrics["tallydb_critical_zones"], metrics["tallydb_tolerated_machine_failures"]) == (2, 0)
        signal_nodes(lost_nodes, signal.SIGCONT)
        group.start()
        wait_for_status(primary.data_directory, "any 2 machines", ALL_ZONES_TEXT)
        benchmark.finish()
    run_tallydb("compare", "--dir", group.directory)


def test_changes_that_lose_a_zone_need_the_override(start_group):
    group = start_group(5)
    group.promote_node(group.nodes[0])
    assert 'zone "a", which has 3 of the 5 voters' in set_zones(group, "abcaa", check=False).stderr
    assert "invalid zone" in set_zones(group, "Abcab", check=False).stderr
    set_zones(group, "abcaa", OVERRIDE_FLAG)
    wait_for_status(group.nodes[0].data_directory, "The loss of zone a can stop commits")
    set_zones(group, "abcab")
    group.nodes[2].kill()
    shutil.rmtree(group.nodes[2].data_directory)
    group.start()
    group.wait_for_voters()
    wait_for_status(group.nodes[0].data_directory, ALL_ZONES_TEXT)
    target = ["--dir", group.directory, "--node", 4]
    for command in (["remove"], ["add", "--non-voter"]):
        assert OVERRIDE_FLAG in run_tallydb("member", *command, *target, check=False).stderr
    run_tallydb("member", "remove", *target, OVERRIDE_FLAG)
    wait_for_status(group.nodes[0].data_directory, "any one machine", "The loss of zone a can stop commits")


def test_init_checks_the_zones_of_founders_and_of_joining_nodes(work_directory, base_port):
    directories = [work_directory / f"node{index}" for index in range(4)]
    addresses = [f"127.0.0.1:{base_port + 10 + index}" for index in range(3)]
    join_options = ["--join", addresses[0], "--credentials", directories[0] / "group.pem"]

    def start_node(index, zone, options):
        run_tallydb("init", "--data-dir", directories[index], "--port", base_port + index, "--zone", zone,
                    "--set", "memory_budget_mb=128", *options)
        start_server(directories[index])

    start_node(0, "a", ["--found-with", ",".join(addresses[1:])])
    start_node(1, "b", join_options)
    start_node(2, "b", join_options)
    wait_for_status(directories[0], "cannot found the group", 'zone "b"')
    stop_server(directories[2])
    shutil.rmtree(directories[2])
    start_node(2, "c", join_options)
    wait_for_status(directories[0], ALL_ZONES_TEXT)

    start_node(3, "a", join_options)
    wait_for_status(directories[0], "non-voter", ALL_ZONES_TEXT)
    assert OVERRIDE_FLAG in run_tallydb("member", "add", "--data-dir", directories[3], check=False).stderr
    run_tallydb("member", "add", "--data-dir", directories[3], OVERRIDE_FLAG)
    wait_for_status(directories[0], "The loss of zone a can stop commits")


def test_zones_need_a_finalized_upgrade(start_group):
    group = start_group(4, executable=get_release_executable("0.3.0"))
    restart_nodes(group, group.nodes, TALLYDB_EXECUTABLE)
    assert "upgrade finalize" in set_zones(group, "abcd", check=False).stderr
    finalize_upgrade(group)
    set_zones(group, "abcd")
    wait_for_status(group.nodes[0].data_directory, "survives the loss of zone a or b or c or d.")


@pytest.mark.parametrize("has_initial_zones", [True, False])
def test_fleet_records_zones_and_spreads_primaries(work_directory, base_port, has_initial_zones):
    path = work_directory / "fleet.toml"
    machines = ["m1", "m2", "m3"]
    text = """data_directory = "data"
        secrets_directory = "secrets"
        settings = { memory_budget_mb = 128 }
        machines = { m1 = "127.0.0.1", m2 = "127.0.0.2", m3 = "127.0.0.3" }
        [groups]
        """ + "".join(f"g{index} = {{ port = {base_port + index}, machines = {machines} }}\n"
                      for index in range(3))
    zoned_text = text + '[zones]\na = ["m1"]\nb = ["m2"]\nc = ["m3"]\n'
    path.write_text(zoned_text if has_initial_zones else text)
    run_tallydb("fleet", "init", "--topology", path)
    for machine in machines:
        run_tallydb("fleet", "start", "--create", "--topology", path, "--machine", machine)
    if not has_initial_zones:
        path.write_text(zoned_text)
        run_tallydb("fleet", "set-zones", "--topology", path)
        for machine in machines:
            run_tallydb("fleet", "reload", "--topology", path, "--machine", machine)

    def list_primaries():
        output = run_tallydb("fleet", "status", "--topology", path, "--json", check=False).stdout
        return [group["primary"] for group in json.loads(output).values()]

    for index in range(3):
        wait_for_status(work_directory / f"data/g{index}@m1", ALL_ZONES_TEXT)
    wait_until(lambda: list_primaries() == ["g0@m1", "g1@m2", "g2@m3"], "each zone has one primary")
