"""A restarted voter of an odd number, and the copy of an only voter, count only once they are confirmed."""

import json
import shutil

import psycopg
import pytest

from operations.node_service import start_server, stop_server
from operations.runbooks import run_runbook
from support.commands import run_tallydb
from support.replica_group import query_value
from support.waiting import wait_until


def read_status(node):
    result = run_tallydb("status", "--data-dir", node.data_directory, "--json", check=False)
    return json.loads(result.stdout or '{"nodes": []}')


def wait_for_confirmation_requests(node, expected_count):
    def count_requests():
        return sum(report.get("needs_confirmation", False) for report in read_status(node)["nodes"])

    wait_until(lambda: count_requests() == expected_count, f"{expected_count} nodes need a confirmation")
    result = run_tallydb("status", "--data-dir", node.data_directory, check=False)
    assert result.stdout.count("tallydb member confirm") == expected_count
    assert "the group has no primary" in result.stderr


def commit_payment(group):
    """Returns the number of payments."""
    group.wait_for_primary()
    with group.connect() as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS payments (amount int)")
        connection.execute("INSERT INTO payments VALUES (1)")
        return query_value(connection, "SELECT count(*) FROM payments")


def test_two_of_three_restarted_voters_wait_for_the_operator(start_group):
    group = start_group(3)
    commit_payment(group)
    group.kill()
    survivors = group.nodes[:2]
    for node in survivors:
        start_server(node.data_directory)

    for confirmed_count, node in enumerate(survivors):
        wait_for_confirmation_requests(node, len(survivors) - confirmed_count)
        assert "is confirmed." in run_runbook(group, "Unconfirmed voter", node.data_directory)

    assert commit_payment(group) == 2


@pytest.mark.parametrize("voter_count, survivor_count", [(3, 3), (4, 3), (5, 4)])
def test_restarted_voters_elect_a_primary_without_the_operator(start_group, voter_count, survivor_count):
    group = start_group(voter_count)
    commit_payment(group)
    group.kill()
    for node in group.nodes[:survivor_count]:
        start_server(node.data_directory)

    assert commit_payment(group) == 2


@pytest.mark.parametrize("overwrites_files", [False, True])
def test_copy_of_only_voter_waits_for_the_operator(start_group, tmp_path, overwrites_files):
    group = start_group(1)
    node = group.nodes[0]
    commit_payment(group)
    group.stop()
    # The copy holds this confirmation, which covers only the original.
    assert "next start" in run_tallydb("member", "confirm", "--data-dir", node.data_directory).stdout
    copy_path = shutil.copytree(node.data_directory, tmp_path / "copy")
    group.start()
    commit_payment(group)
    group.stop()
    for name in ("engine", "log") if overwrites_files else ("",):
        shutil.rmtree(node.data_directory / name)
    shutil.copytree(copy_path, node.data_directory, dirs_exist_ok=True)

    assert "tallydb member confirm" in group.start(check=False).stderr
    group.stop()
    start_server(node.data_directory)
    wait_for_confirmation_requests(node, 1)
    with pytest.raises(psycopg.OperationalError):
        node.connect()
    run_runbook(group, "Unconfirmed voter", node.data_directory)
    assert commit_payment(group) == 2
    group.kill()
    group.start()
    assert commit_payment(group) == 3


def test_renamed_directory_of_only_voter_needs_no_confirmation(start_group):
    group = start_group(1)
    commit_payment(group)
    group.stop()
    directory = group.nodes[0].data_directory.rename(group.directory / "renamed")
    start_server(directory)
    try:
        assert commit_payment(group) == 2
    finally:
        stop_server(directory)


def test_confirm_refuses_directory_without_node(tmp_path):
    assert "tallydb.toml" in run_tallydb("member", "confirm", "--data-dir", tmp_path, check=False).stderr
    assert not any(tmp_path.iterdir())


def test_status_lists_erased_node_once(start_group):
    # The former identity stays a member for one election timeout.
    group = start_group(election_timeout_ms=10_000)
    primary, erased = group.wait_for_primary(), group.get_replicas()[0]
    erased.kill()
    kept_files = {name: (erased.data_directory / name).read_bytes() for name in ("tallydb.toml", "group.pem")}
    shutil.rmtree(erased.data_directory)
    erased.data_directory.mkdir()
    for name, content in kept_files.items():
        (erased.data_directory / name).write_bytes(content)
    start_server(erased.data_directory)

    def find_status_with_both_identities():
        reports = read_status(primary)["nodes"]
        return reports if any(len(report.get("members", [])) == 5 for report in reports) else None

    wait_until(find_status_with_both_identities, "the erased node has joined")
    assert len(find_status_with_both_identities()) == 4
