"""`credentials rotate-key` and `fleet rotate-key`."""

import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import time

import pytest

from operations.test_fleet_restore import GROUP_NAMES, Fleet
from support.benchmark_process import BenchmarkProcess
from support.commands import run_command, run_tallydb
from support.paths import TALLYDB_EXECUTABLE
from support.protocol_client import encode_message
from support.replica_group import HOST
from support.waiting import wait_until

PEER_PORT_OFFSET = 10


def get_peer_options(node, credentials_path):
    return "--peer", f"{HOST}:{node.sql_port + PEER_PORT_OFFSET}", "--credentials", credentials_path


def is_key_accepted(node, credentials_path):
    return run_tallydb("reload", *get_peer_options(node, credentials_path), check=False).returncode == 0


def rotate_key(group, *arguments, **options):
    return run_tallydb("credentials", "rotate-key", "--dir", group.directory, *arguments, **options)


def check_rotation_is_complete(group, old_key_path):
    key_path = group.directory / "group.pem"
    assert key_path.read_text().count("BEGIN CERTIFICATE") == 1
    assert not key_path.with_suffix(".pem.new").exists()
    # A client that trusts the new key, so that the node's own check refuses it.
    mixed_key_path = old_key_path.with_suffix(".mixed")
    mixed_key_path.write_text(
        old_key_path.read_text()
        + "-----BEGIN CERTIFICATE"
        + key_path.read_text().partition("-----BEGIN CERTIFICATE")[2]
    )
    for node in group.nodes:
        assert (node.data_directory / "group.pem").read_text() == key_path.read_text()
        assert [is_key_accepted(node, path) for path in (key_path, old_key_path, mixed_key_path)] == [
            True,
            False,
            False,
        ]


@pytest.fixture
def old_key_path(group, tmp_path):
    return shutil.copyfile(group.directory / "group.pem", tmp_path / "old.pem")


def test_rotations_under_load_fail_no_commit(group, old_key_path):
    with BenchmarkProcess(group, workload="mix", accounts=1000, connections=16) as benchmark:
        benchmark.wait_for_commits()
        for _ in range(3):
            rotate_key(group)
            benchmark.wait_for_commits()
        report = benchmark.finish()
    assert (report["unknown_outcome_count"], report["retry_count"], report["verified_node_count"]) == (
        0,
        0,
        4,
    )
    check_rotation_is_complete(group, old_key_path)
    assert "PRIVATE KEY" not in (group.directory / "node0.log").read_text()
    group.kill()
    group.start()
    group.wait_for_replicas()


def test_rotation_ends_the_connections_of_old_keys(group, old_key_path, tmp_path):
    reader_path = tmp_path / "reader.pem"
    run_tallydb(
        "credentials", "issue-reader", "--dir", group.directory, "--name", "stream", "--output", reader_path
    )
    primary = group.wait_for_primary()
    assert (
        "cannot rotate"
        in run_tallydb(
            "credentials", "rotate-key", *get_peer_options(primary, reader_path), check=False
        ).stderr
    )
    with group.connect() as connection:
        connection.execute(
            "CREATE TABLE events (name text PRIMARY KEY); INSERT INTO events VALUES ('before')"
        )
        followers = [
            subprocess.Popen(
                [
                    TALLYDB_EXECUTABLE,
                    "log",
                    "dump",
                    "--follow",
                    "--from-index=1",
                    *get_peer_options(primary, path),
                ],
                stdout=subprocess.PIPE,
                text=True,
            )
            for path in (old_key_path, reader_path)
        ]
        try:
            for follower in followers:
                assert any("before" in line for line in follower.stdout)
            rotate_key(group)
            connection.execute("INSERT INTO events VALUES ('after')")
            time.sleep(2)
        finally:
            for follower in followers:
                follower.kill()
        assert ["after" in follower.communicate()[0] for follower in followers] == [False, False]
    reader_path.unlink()
    run_tallydb(
        "credentials", "issue-reader", "--dir", group.directory, "--name", "stream", "--output", reader_path
    )
    run_tallydb("status", *get_peer_options(primary, reader_path))


def test_repository_belongs_to_the_group_after_a_rotation(start_archiving_group, repository):
    group = start_archiving_group()
    run_tallydb("backup", "--dir", group.directory, "--repository", repository)
    run_tallydb("credentials", "rotate-key", "--data-dir", group.nodes[0].data_directory)
    shutil.copyfile(group.nodes[0].data_directory / "group.pem", group.directory / "group.pem")
    group.kill()
    group.start()
    run_tallydb("backup", "--dir", group.directory, "--repository", repository)


def test_absent_node_gets_the_key_from_a_copy(group, old_key_path):
    absent_node = group.get_replicas()[0]
    absent_node.kill()
    assert "--skip-inactive" in rotate_key(group, "--timeout", 1, check=False).stderr
    assert is_key_accepted(group.wait_for_primary(), old_key_path)
    assert "Skipped" in rotate_key(group, "--skip-inactive").stdout
    with group.connect() as connection:
        connection.execute("CREATE TABLE events (id int PRIMARY KEY)")
    shutil.copyfile(group.directory / "group.pem", absent_node.data_directory / "group.pem")
    group.start()
    group.wait_for_replicas()
    check_rotation_is_complete(group, old_key_path)


def get_scram_salt(node, user_name):
    body = struct.pack("!i", 3 << 16) + f"user\0{user_name}\0database\0tallydb\0\0".encode()
    client_first = b"n,,n=,r=nonce"
    with socket.create_connection((HOST, node.sql_port)) as client, client.makefile("rb") as reader:
        client.sendall(struct.pack("!i", len(body) + 4) + body)
        reader.read(struct.unpack("!ci", reader.read(5))[1] - 4)
        client.sendall(
            encode_message(b"p", "SCRAM-SHA-256", struct.pack("!i", len(client_first)), client_first))
        server_first = reader.read(struct.unpack("!ci", reader.read(5))[1] - 4)
    return re.search(rb",s=([^,]+),", server_first)[1]


def test_rotation_keeps_the_salt_of_an_unknown_role(start_group):
    group = start_group(1)
    expected_salt = get_scram_salt(group.nodes[0], "unknown")
    for _ in range(2):
        rotate_key(group)
        group.stop()
        group.start()
        assert get_scram_salt(group.nodes[0], "unknown") == expected_salt


def test_key_of_an_earlier_rotation_is_refused(group):
    rotate_key(group)
    earlier_key = (group.directory / "group.pem").read_text()
    rotate_key(group)
    (group.directory / "group.pem.new").write_text(earlier_key)
    assert "another rotation" in rotate_key(group, check=False).stderr


@pytest.mark.parametrize("kills_nodes", [False, True])
def test_rotation_survives_a_kill_after_each_step_of_a_node(group, tmp_path, kills_nodes):
    generator = random.Random(1)
    with BenchmarkProcess(group, workload="mix", accounts=1000, connections=8) as benchmark:
        benchmark.wait_for_commits()
        for step_count in (1, 2, 3):
            old_key_path = shutil.copyfile(group.directory / "group.pem", tmp_path / "old.pem")
            node = generator.choice(group.nodes)
            key_path, versions = node.data_directory / "group.pem", [old_key_path.read_text()]
            with subprocess.Popen(
                [TALLYDB_EXECUTABLE, "credentials", "rotate-key", "--dir", group.directory]
            ) as command:
                while len(set(versions)) <= step_count and command.poll() is None:
                    versions.append(key_path.read_text())
                command.kill()
            if kills_nodes:
                group.kill()
                group.start()
            benchmark.wait_for_commits()
            rotate_key(group)
            check_rotation_is_complete(group, old_key_path)
        assert benchmark.finish()["verified_node_count"] == 4


@pytest.mark.long
@pytest.mark.parametrize("step_count", [1, 2, 3])
def test_rotation_continues_after_each_node_is_killed_in_a_step(group, tmp_path, step_count):
    with BenchmarkProcess(group, workload="mix", accounts=1000, connections=8) as benchmark:
        for node in group.nodes:
            benchmark.wait_for_commits()
            old_key_path = shutil.copyfile(group.directory / "group.pem", tmp_path / "old.pem")
            versions = {old_key_path.read_text()}
            with subprocess.Popen(
                [TALLYDB_EXECUTABLE, "credentials", "rotate-key", "--dir", group.directory]
            ) as command:
                while len(versions) <= step_count and command.poll() is None:
                    versions.add((node.data_directory / "group.pem").read_text())
                node.kill()
                benchmark.wait_for_commits()
                group.start()
                assert command.wait(timeout=120) == 0
            check_rotation_is_complete(group, old_key_path)
        assert benchmark.finish()["verified_node_count"] == 4


@pytest.mark.long
def test_cluster_start_uses_the_key_of_a_concurrent_rotation(group):
    group.get_replicas()[0].kill()
    command = [TALLYDB_EXECUTABLE, "cluster", "start", "--dir", group.directory, "--timeout", "20"]
    with subprocess.Popen(command) as process:
        # The command connects to the nodes only after it has read the key.
        while f"pid={process.pid}," not in run_command("ss", "--tcp", "--processes").stdout:
            assert process.poll() is None, "the command has ended before the test could pause it"
        process.send_signal(signal.SIGSTOP)
        try:
            rotate_key(group)
        finally:
            process.send_signal(signal.SIGCONT)
        assert process.wait() == 0


def test_fleet_rotates_every_group(tmp_path):
    with Fleet(tmp_path, ["a"]) as fleet:
        fleet.run("init")
        fleet.run("start", "--create", "--machine", "a")
        key_paths = [tmp_path / "secrets" / f"{name}.pem" for name in GROUP_NAMES]
        old_keys = {path.read_text() for path in key_paths}
        fleet.run("rotate-key")
        assert not old_keys & {path.read_text() for path in key_paths}
        fleet.run("stop", "--machine", "a")
        fleet.run("start", "--machine", "a")
        wait_until(lambda: fleet.run("status", check=False).returncode == 0, "every group has a primary")
