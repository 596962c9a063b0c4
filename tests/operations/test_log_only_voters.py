"""Four full and two log-only voters in three zones, under load."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from faults.file_damage import FREQUENT_SCRUB_SETTINGS
from operations.node_service import start_server
from operations.test_zones import ALL_ZONES_TEXT, OVERRIDE_FLAG, wait_for_status
from operations.upgrades import finalize_upgrade, restart_nodes
from support.benchmark_process import BenchmarkProcess
from support.commands import run_tallydb
from support.paths import TALLYDB_EXECUTABLE
from support.releases import get_release_executable
from support.replica_group import signal_nodes
from support.waiting import wait_until

SLOW_SEED_SETTINGS = {"log_segment_size_mb": 1, "log_retention_seconds": 0, "engine_sync_interval_ms": 500,
                      "seed_rate_mb_per_second": 1}


def load_and_purge(group):
    """Makes a seed necessary for a new node, which then takes 12 s. Returns the primary."""
    group.promote_node(group.nodes[0])
    with group.connect() as connection:
        connection.execute("CREATE TABLE blobs (id int PRIMARY KEY, body bytea)")
        for row_id in range(30):
            connection.execute("INSERT INTO blobs VALUES (%s, %s)", [row_id, os.urandom(400_000)])
    wait_until(lambda: all(node["first_log_index"] > 10 for node in group.get_status()["nodes"]),
               "each log is purged")
    return group.nodes[0]


def join_node(group, data_directory, port, *options):
    run_tallydb("init", "--data-dir", data_directory, "--port", port, "--join",
                f"127.0.0.1:{group.base_port + 10}", "--credentials",
                group.nodes[0].data_directory / "group.pem", *options)
    start_server(data_directory)


def get_member_roles(group):
    members = group.get_node_status(group.nodes[0])["members"]
    return {member["sql_address"]: member["role"] for member in members}


def wait_for_full_tolerance(group):
    wait_for_status(group.nodes[0].data_directory, "any 2 machines", f"{ALL_ZONES_TEXT}\nThe group tolerates")


def verify_copies(group):
    run_tallydb("compare", "--dir", group.directory)
    group.stop()
    for node in group.nodes:
        node.verify()
        assert (node.data_directory / "engine").exists() == (node.index < 4)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_commits_continue_without_the_zone_of_the_primary(start_group, signal_number):
    group = start_group(6, zone_count=3)
    assert "log-only" in group.promote_node(group.nodes[4], check=False).stderr
    with BenchmarkProcess(group, workload="mix", accounts=2000, connections=16, rate=1000) as benchmark:
        benchmark.wait_for_commits()
        for zone_index in range(2):
            wait_for_full_tolerance(group)
            group.promote_node(group.nodes[zone_index])
            benchmark.wait_for_commits()
            lost_nodes = group.nodes[zone_index::3]
            signal_nodes(lost_nodes, signal_number)
            group.wait_for_primary(lost_nodes)
            benchmark.wait_for_commits()
            signal_nodes(lost_nodes, signal.SIGCONT)
            group.start()
        wait_for_full_tolerance(group)
        print(benchmark.finish())
    verify_copies(group)


def test_replacements_vote_before_a_seed_ends(start_group):
    group = start_group(6, zone_count=3, **SLOW_SEED_SETTINGS)
    primary = load_and_purge(group)
    with BenchmarkProcess(group, workload="mix", accounts=2000, connections=16, rate=1000) as benchmark:
        benchmark.wait_for_commits()
        for node in group.nodes[1::3]:
            node.kill()
            shutil.rmtree(node.data_directory)
        group.start()
        group.wait_for_voters()
        wait_for_status(primary.data_directory, "is rebuilding its engine")
        for node in group.nodes[2::3]:
            node.kill()
        benchmark.wait_for_commits()
        assert group.get_node_status(group.nodes[1])["is_rebuilding"]
        group.start()
        wait_until(lambda: group.get_node_status(group.nodes[1])["role"] == "replica", "the seed ends", 90)
        wait_for_full_tolerance(group)
        benchmark.finish()
    verify_copies(group)


def test_replacement_in_a_group_of_four_votes_before_its_seed_ends(start_group, work_directory, base_port):
    group = start_group(4, **SLOW_SEED_SETTINGS)
    load_and_purge(group)
    directory = work_directory / "successor"
    old_address, new_address = (f"127.0.0.1:{port}" for port in (group.nodes[3].sql_port, base_port))
    with BenchmarkProcess(group, workload="mix", accounts=2000, connections=16, rate=500) as benchmark:
        benchmark.wait_for_commits()
        group.nodes[3].kill()
        join_node(group, directory, base_port, "--non-voter")
        with ThreadPoolExecutor() as executor:
            replacement = executor.submit(run_tallydb, "member", "replace", "--data-dir", directory,
                                          "--member", old_address)
            wait_until(lambda: get_member_roles(group).get(new_address) == "voter", "the successor votes")
            wait_for_status(directory, "seeding", "is rebuilding its engine")
            assert get_member_roles(group)[old_address] == "non-voter"
            group.nodes[2].pause()
            benchmark.wait_for_commits()
            wait_for_status(directory, "seeding")
            group.nodes[2].resume()
            replacement.result()
        assert old_address not in get_member_roles(group)
        benchmark.finish()
    run_tallydb("compare", "--data-dir", directory)


def test_group_of_four_converts_under_load(start_group, work_directory, base_port):
    group = start_group(4)
    group.promote_node(group.nodes[0])
    target = ["--data-dir", group.nodes[0].data_directory]
    with BenchmarkProcess(group, workload="mix", accounts=2000, connections=16, rate=500) as benchmark:
        benchmark.wait_for_commits()
        for index, zone in enumerate("bc"):
            join_node(group, work_directory / zone, base_port + index, "--log-only", "--zone", zone)
            run_tallydb("member", "add", "--data-dir", work_directory / zone)
        run_tallydb("member", "set-zones", *target,
                    *(f"127.0.0.1:{node.sql_port}={zone}" for node, zone in zip(group.nodes, "abca")))
        wait_for_full_tolerance(group)
        for node in group.nodes[::3]:
            node.kill()
        benchmark.wait_for_commits()
        group.start()
        wait_for_full_tolerance(group)
        benchmark.finish()
    run_tallydb("compare", *target)

    with pytest.raises(psycopg.OperationalError, match="log-only"):
        group.nodes[0].connect(port=base_port)
    for command in (["backup", "--repository", work_directory / "backups"], ["log", "dump"],
                    ["log", "dump", "--follow"]):
        assert "log-only" in run_tallydb(*command, "--data-dir", work_directory / "b", check=False).stderr
    removal = ["member", "remove", "--dir", group.directory, "--node"]
    assert "would fall from 4 to 3" in run_tallydb(*removal, 3, check=False).stderr
    run_tallydb(*removal, 3, OVERRIDE_FLAG)
    assert "needs 3 full voters" in run_tallydb(*removal, 0, OVERRIDE_FLAG, check=False).stderr


def test_log_only_node_joins_only_after_the_upgrade(start_group, work_directory, base_port):
    group = start_group(4, executable=get_release_executable("0.3.0"))
    directory = work_directory / "log_only"
    join_node(group, directory, base_port, "--log-only")
    assert "upgrade finalize" in run_tallydb("member", "add", "--data-dir", directory, check=False).stderr
    restart_nodes(group, group.nodes, TALLYDB_EXECUTABLE)
    assert len(get_member_roles(group)) == 4
    finalize_upgrade(group)
    wait_until(lambda: get_member_roles(group).get(f"127.0.0.1:{base_port}") == "voter", "the node votes")


def test_fleet_has_log_only_machines(work_directory, base_port):
    path = work_directory / "fleet.toml"
    machines = [f"m{index}" for index in range(6)]
    path.write_text(f"""data_directory = "data"
        secrets_directory = "secrets"
        settings = {{ memory_budget_mb = 128 }}
        zones = {{ a = {machines[0::3]}, b = {machines[1::3]}, c = {machines[2::3]} }}
        groups.g = {{ port = {base_port}, machines = {machines[:4]}, log_only_machines = {machines[4:]} }}
        """ + "".join(f'machines.{name} = "127.0.0.{index + 1}"\n' for index, name in enumerate(machines)))
    run_tallydb("fleet", "init", "--topology", path)
    for machine in machines:
        run_tallydb("fleet", "start", "--create", "--topology", path, "--machine", machine)
    wait_for_status(work_directory / "data/g@m5", "any 2 machines", ALL_ZONES_TEXT, "log-only")
    wait_until(lambda: "6/6" in run_tallydb("fleet", "status", "--topology", path).stdout, "all nodes serve")
    assert "127.0.0.5" not in (work_directory / "secrets/g.env").read_text()
    run_tallydb("fleet", "restore-point", "--topology", path, "--name", "first")
    run_tallydb("fleet", "reconcile", "--topology", path, "--match", "gid")


def test_scrub_repairs_the_files_of_a_log_only_voter(start_group):
    group = start_group(6, zone_count=3, log_segment_size_mb=1, engine_sync_interval_ms=500,
                        **FREQUENT_SCRUB_SETTINGS)
    node = group.nodes[4]
    with group.connect() as connection:
        connection.execute("CREATE TABLE blobs (body bytea)")
        for _ in range(10):
            connection.execute("INSERT INTO blobs VALUES (%s)", [os.urandom(400_000)])
    wait_until(lambda: len(list(node.data_directory.glob("log/*.log"))) > 3, "three segments are closed")
    segment_path = sorted(node.data_directory.glob("log/*.log"))[2]
    state_path = node.data_directory / "identity"
    expected_state = state_path.read_bytes()
    with segment_path.open("r+b") as file:
        file.seek(5000)
        file.write(bytes(1000))
    state_path.write_bytes(bytes(len(expected_state)))

    wait_until(lambda: not segment_path.exists(), "the damaged segment is purged")
    wait_until(lambda: state_path.read_bytes() == expected_state, "the state file is repaired")
    verify_copies(group)
