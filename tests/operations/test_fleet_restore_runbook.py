"""Follows every step of the runbook "Restore a fleet" on machines that still have their old nodes."""

import contextlib
import json

import pytest

from operations.node_service import kill_servers
from operations.runbooks import run_runbook
from support.commands import run_tallydb
from support.ports import PortBlock
from support.waiting import wait_until

MACHINES = {f"db{number}": f"127.0.0.{number}" for number in range(1, 5)}


class ZonedFleet:
    """One group of four voters, each in a zone of its own."""

    def __init__(self, directory, sql_port):
        self.directory, self.sql_port = directory, sql_port
        self.topology_path, self.repositories = directory / "fleet.toml", directory / "backup"
        (self.repositories / "lost+found").mkdir(parents=True)

    def write_topology(self, repository):
        self.topology_path.write_text("\n".join([
            'data_directory = "data"', 'secrets_directory = "secrets"', "[settings]",
            "memory_budget_mb = 128", "sql_thread_count = 1", "log_segment_size_mb = 4",
            f'log_archive_directory = "{repository}"',
            "[machines]", *(f'{name} = "{host}"' for name, host in MACHINES.items()),
            "[zones]", *(f'{zone} = ["{name}"]' for zone, name in zip("abcd", MACHINES)),
            "[groups]", f"wallets = {{ port = {self.sql_port}, machines = {json.dumps(list(MACHINES))} }}"]))

    def get_environment(self):
        return {"TOPOLOGY": self.topology_path, "SECRETS": self.directory / "secrets", "POINT": "daily",
                "REPOSITORIES": self.repositories, "GROUP": "wallets", "PORT": self.sql_port, "MATCH": "gid"}

    def get_node_directory(self, machine):
        return self.directory / "data" / f"wallets@{machine}"

    def run_command(self, *arguments):
        run_tallydb("fleet", *arguments, "--topology", self.topology_path)


def wait_for_status(directory, expected_text):
    wait_until(lambda: expected_text in run_tallydb("status", "--data-dir", directory, check=False).stdout,
               f"status prints {expected_text!r}")


@pytest.fixture
def fleet(tmp_path):
    with contextlib.closing(PortBlock()) as ports:
        yield ZonedFleet(tmp_path, ports.base_port)
        kill_servers(tmp_path)


def test_runbook_restores_fleet_with_zones_in_place(fleet):
    repository, new_repository = fleet.repositories / "wallets", fleet.repositories / "wallets-2"
    directory = fleet.get_node_directory("db1")
    fleet.write_topology(repository)
    fleet.run_command("init")
    for machine in MACHINES:
        fleet.run_command("start", "--create", "--machine", machine)
    wait_until(lambda: run_tallydb("backup", "--data-dir", directory, "--repository", repository),
               "the new group has a backup", ignored_errors=AssertionError)
    with pytest.raises(AssertionError, match="No restore point is in all repositories of /"):
        run_runbook(fleet, "Restore a fleet", directory, 1)
    run_runbook(fleet, "Restore a fleet", directory)
    wait_until(lambda: "daily" in run_tallydb("repository", "list", "--repository", repository).stdout,
               "the point is archived")
    kill_servers(fleet.directory)

    assert run_runbook(fleet, "Restore a fleet", directory, 1) == "daily\n"
    for machine in MACHINES:
        run_runbook(fleet, "Restore a fleet", fleet.get_node_directory(machine), 2)
    fleet.write_topology(new_repository)
    run_runbook(fleet, "Restore a fleet", directory, 3, REPOSITORY=repository)
    for machine in MACHINES:
        run_runbook(fleet, "Restore a fleet", directory, 4, MACHINE=machine)
    wait_for_status(directory, "failure of any one machine")
    run_runbook(fleet, "Restore a fleet", directory, 5)
    run_runbook(fleet, "Restore a fleet", directory, 6, NEW_REPOSITORY=new_repository)
    run_runbook(fleet, "Restore a fleet", directory, 7)
    wait_for_status(directory, "loss of zone a or b or c or d")
