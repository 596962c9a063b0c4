"""Fixtures for nodes that `tallydb cluster` does not manage."""

import shutil

import pytest

from operations.node_service import kill_servers
from support.ports import PortBlock
from support.power_loss_disk import PowerLossDisk
from support.replica_group import ReplicaGroup


@pytest.fixture
def work_directory(tmp_path):
    """A directory whose servers are killed after the test."""
    yield tmp_path
    kill_servers(tmp_path)
    for engine_directory in list(tmp_path.glob("**/engine")):
        shutil.rmtree(engine_directory.parent)


@pytest.fixture
def base_port():
    """The first of 30 reserved ports."""
    with PortBlock() as ports:
        yield ports.base_port


@pytest.fixture
def group_with_faulty_disk(work_directory):
    """A running group, and the PowerLossDisk of its first node."""
    disk = PowerLossDisk(work_directory / "node0")
    group = ReplicaGroup(work_directory)
    try:
        group.start()
        yield group, disk
    finally:
        disk.clear_rules()
        group.close()
        disk.close()
