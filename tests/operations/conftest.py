"""Fixtures for nodes that `tallydb cluster` does not manage."""

import shutil

import pytest

from operations.node_service import kill_servers
from support.ports import PortBlock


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
