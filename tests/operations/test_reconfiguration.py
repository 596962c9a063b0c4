"""Reloads, reader credentials, inherited settings and the preferred primary."""

import contextlib
import json
import signal
import subprocess
import time
from types import SimpleNamespace

import psycopg
import pytest

from operations.node_service import start_server
from operations.node_settings import (change_settings, create_certificate, get_certificate_day_count,
                                      read_settings, reload_node)
from support.commands import run_tallydb
from support.http_endpoints import fetch_metrics
from support.paths import TALLYDB_EXECUTABLE
from support.power_loss_disk import PowerLossDisk
from support.replica_group import HOST, ReplicaGroup, query_value
from support.repository import commit_event, list_events, restore_and_connect
from support.waiting import wait_until

PREFERRED_HANDOVER_TEXT = "switchover to a preferred primary"


def test_reload_changes_defaults_of_open_sessions_unless_they_set_them(start_group):
    group = start_group(1, lock_timeout="5s")
    node = group.nodes[0]
    with (group.connect() as plain, group.connect() as assigned, group.connect() as reset,
          group.connect(options="-c lock_timeout=5s") as started):
        assigned.execute("SET lock_timeout = '5s'")
        reset.execute("SET lock_timeout = '1s'; RESET lock_timeout")
        change_settings(node, lock_timeout="7s", apply_worker_count=3)

        assert "need a restart: apply_worker_count" in reload_node(node).stdout
        assert [query_value(connection, "SHOW lock_timeout")
                for connection in (plain, assigned, reset, started)] == ["7s", "5s", "7s", "5s"]
        assert fetch_metrics(node)["tallydb_settings_pending_restart"] == 1

        change_settings(node, lock_timeout="8s", statement_timeout="soon")
        assert "soon" in reload_node(node, check=False).stderr
        assert (query_value(plain, "SHOW lock_timeout"),
                fetch_metrics(node)["tallydb_reload_failed"]) == ("7s", 1)

        change_settings(node, statement_timeout="1h")
        node.send_signal(signal.SIGHUP)
        wait_until(lambda: query_value(plain, "SHOW lock_timeout") == "8s", "SIGHUP reloads")

        change_settings(node, max_connections=4)
        plain.execute("SELECT pg_reload_conf(); CREATE ROLE teller LOGIN PASSWORD 'x'")
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            group.connect(user="teller", password="x")


def test_reload_keeps_the_certificate_if_the_new_key_does_not_match(start_group, tmp_path):
    certificate_path = create_certificate(tmp_path, 10)
    group = start_group(1, tls_certificate_file=certificate_path, tls_key_file=tmp_path / "tls.key")
    certificate = certificate_path.read_text()
    create_certificate(tmp_path, 20)
    certificate_path.write_text(certificate)

    assert reload_node(group.nodes[0], check=False).returncode == 1
    group.connect(sslmode="verify-full", sslrootcert=certificate_path, channel_binding="require").close()
    assert get_certificate_day_count(group.nodes[0]) == 10


def test_reader_can_back_up_and_stream_but_not_change_the_group(start_group, repository, work_directory,
                                                                base_port):
    group, other_group = start_group(1), start_group(1)
    node = group.nodes[0]
    peer_address = f"{HOST}:{node.sql_port + 10}"

    def issue_reader(issuer, name, *arguments):
        path = work_directory / f"{name}.pem"
        run_tallydb("credentials", "issue-reader", "--dir", issuer.directory, "--name", name,
                    "--output", path, *arguments)
        return ["--peer", peer_address, "--credentials", path]

    def get_error(*arguments):
        result = run_tallydb(*arguments, check=False)
        assert result.returncode == 1
        return result.stdout + result.stderr

    target = issue_reader(group, "backup-1")
    with group.connect() as connection:
        index = commit_event(connection, 7)
    run_tallydb("backup", *target, "--repository", repository)
    with restore_and_connect(group, repository) as restored:
        assert list_events(restored) == [7]
    command = [TALLYDB_EXECUTABLE, "log", "dump", "--follow", f"--from-index={index}", "--ignore-history",
               *target]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
        line = follower.stdout.readline()
        follower.kill()
    assert json.loads(line)["index"] == index

    for arguments in (["upgrade", "finalize"], ["reload"], ["compare"],
                      ["credentials", "reset-password", "--password-file", work_directory / "password"]):
        assert "do not permit" in get_error(*arguments, *target)
    assert "self-signed" in get_error("credentials", "issue-reader", *target, "--name", "x",
                                      "--output", work_directory / "x.pem")
    joiner_directory = work_directory / "joiner"
    assert "do not permit" in get_error("init", "--data-dir", joiner_directory, "--port", base_port,
                                        "--join", *target[1:])
    (joiner_directory / "group-settings-pending").unlink()
    start_server(joiner_directory)
    wait_until(lambda: "cannot act as a node" in (group.directory / "node0.log").read_text(), "a refusal")
    assert len(group.get_node_status(node)["members"]) == 1

    assert "have expired" in get_error("status", *issue_reader(group, "expired", "--days", 0))
    assert "another replica group" in get_error("status", *issue_reader(other_group, "foreign"))
    change_settings(node, revoked_readers=["other", "backup-1"])
    reload_node(node)
    assert "are revoked" in get_error("status", *target)


def test_node_that_is_created_while_its_group_is_down_waits_for_the_settings(
        start_group, work_directory, base_port):
    group = start_group(1, memory_budget_mb=200, lock_timeout="3s")
    group.stop()
    directory = work_directory / "joiner"
    run_tallydb("init", "--data-dir", directory, "--port", base_port, "--set=lock_timeout=4s", "--non-voter",
                "--join", f"{HOST}:{group.base_port + 10}", "--credentials", group.directory / "group.pem")
    with subprocess.Popen([TALLYDB_EXECUTABLE, "server", "--data-dir", directory],
                          stderr=subprocess.PIPE) as server:
        try:
            assert b"cannot copy the group's settings" in server.stderr.readline()
            assert fetch_metrics(SimpleNamespace(sql_port=base_port))['tallydb_role{role="unavailable"}'] == 1
            wait_until(lambda: "waits for the group's settings" in run_tallydb(
                "status", "--data-dir", directory, check=False).stderr, "status names the cause")
            group.start()
            wait_until(lambda: len(group.get_node_status(group.nodes[0])["members"]) == 2, "the node joins")
        finally:
            server.kill()
    settings = read_settings(directory)
    assert (settings["memory_budget_mb"], settings["lock_timeout"]) == (200, "4s")


@pytest.mark.parametrize("path, is_created", [("archive", True), ("../archive", False)])
def test_joiner_creates_or_reports_its_archive(start_group, work_directory, base_port, path, is_created):
    group = start_group(1, log_archive_directory=path)
    directory = work_directory / "machine" / "nodes" / "joiner"
    directory.mkdir(parents=True)
    result = run_tallydb("init", "--data-dir", directory, "--port", base_port, "--join",
                         f"{HOST}:{group.base_port + 10}", "--credentials", group.directory / "group.pem")
    assert (directory / path / "group").exists() == is_created
    assert ("tallydb repository create" in result.stderr) != is_created


def test_preferred_primary_regains_its_role(start_group):
    group = start_group(3, election_timeout_ms=300)
    preferred = group.get_replicas()[0]
    prefer_node(group, preferred)
    wait_until(preferred.is_primary, "the preferred node is the primary")

    preferred.kill()
    with group.wait_for_primary().connect() as connection:
        commit_event(connection, 1)
    group.start()
    wait_until(preferred.is_primary, "the preferred node is the primary again")


def prefer_node(group, *preferred_nodes):
    addresses = [f"{HOST}:{node.sql_port + 10}" for node in preferred_nodes]
    for node in group.nodes:
        change_settings(node, preferred_primaries=addresses)
    run_tallydb("reload", "--dir", group.directory)


def test_delay_before_preferred_handover_doubles_on_another_node(start_group):
    group = start_group(3, election_timeout_ms=200)
    preferred, other_node = group.get_replicas()
    prefer_node(group, preferred)
    wait_until(preferred.is_primary, "the preferred node is the primary")
    start_time = time.monotonic()

    group.promote_node(other_node)

    def has_other_node_handed_over():
        return PREFERRED_HANDOVER_TEXT in (group.directory / f"node{other_node.index}.log").read_text()

    # The first attempt needs 10 polls of 0.2 s, and the second 20.
    time.sleep(3)
    assert not has_other_node_handed_over() or time.monotonic() - start_time >= 19 * 0.2


def test_preferred_voter_with_slow_disk_gets_no_handover(work_directory):
    disk = PowerLossDisk(work_directory / "node2")
    group = ReplicaGroup(work_directory, node_count=3, election_timeout_ms=300)
    with contextlib.closing(disk), contextlib.closing(group):
        group.start()
        group.promote_node(group.nodes[0])
        group.wait_for_replicas()
        disk.add_rule("delay", ["sync"], "*raft_state*", delay_ms=500)

        prefer_node(group, group.nodes[2])

        time.sleep(18 * 0.3)
        assert not any(PREFERRED_HANDOVER_TEXT in path.read_text() for path in group.directory.glob("*.log"))
        assert not group.nodes[2].is_primary()


@pytest.mark.long
def test_short_stall_of_other_disks_causes_no_handover_to_slow_preferred_voter(work_directory):
    with contextlib.ExitStack() as stack:
        disks = [stack.enter_context(contextlib.closing(PowerLossDisk(work_directory / f"node{index}")))
                 for index in range(3)]
        group = stack.enter_context(contextlib.closing(
            ReplicaGroup(work_directory, node_count=3, election_timeout_ms=300)))
        group.start()
        group.promote_node(group.nodes[0])
        group.wait_for_replicas()
        for disk, delay_ms in zip(disks, (150, 150, 500)):
            disk.add_rule("delay", ["sync"], "*raft_state*", delay_ms=delay_ms)

        prefer_node(group, group.nodes[2])

        time.sleep(18 * 0.3)
        assert not any(PREFERRED_HANDOVER_TEXT in path.read_text() for path in group.directory.glob("*.log"))


def test_healthy_preferred_voter_gets_the_role_although_an_earlier_one_is_slow(work_directory):
    disk = PowerLossDisk(work_directory / "node1")
    group = ReplicaGroup(work_directory, node_count=3, election_timeout_ms=300)
    with contextlib.closing(disk), contextlib.closing(group):
        group.start()
        group.promote_node(group.nodes[0])
        group.wait_for_replicas()
        disk.add_rule("delay", ["sync"], "*raft_state*", delay_ms=500)

        prefer_node(group, *group.nodes[1:])

        wait_until(group.nodes[2].is_primary, "the healthy preferred voter is the primary")
