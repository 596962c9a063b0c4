"""The selection of `make test`, and fixtures for tests that use real server processes."""

import contextlib
import shutil
from pathlib import Path

import pytest

from support.postgresql_server import PostgresqlServer
from support.replica_group import ReplicaGroup

QUICK_TESTS_PATH = Path(__file__).with_name("quick_tests.txt")


@pytest.hookimpl(tryfirst=True)  # Before `-m` deselects tests.
def pytest_collection_modifyitems(config, items):
    lines = QUICK_TESTS_PATH.read_text().splitlines()
    for prefix in [f"tests/{line}" for line in lines if line and not line.startswith("#")]:
        selected_items = [item for item in items
                          if item.nodeid.startswith(prefix) and not item.get_closest_marker("long")]
        if not selected_items and config.args == config.getini("testpaths"):
            raise pytest.UsageError(f"{QUICK_TESTS_PATH}: no test starts with prefix={prefix!r}")
        for item in selected_items:
            item.add_marker("quick")


@pytest.fixture(scope="session", autouse=True)
def state_directory(tmp_path_factory):
    """Keeps the commit records of only voters out of the home directory."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@contextlib.contextmanager
def create_group_factory(request, tmp_path_factory):
    """Yields a function that starts groups. Their directories are deleted unless a test has failed."""
    initial_failure_count = request.session.testsfailed
    groups = []

    def start_group(node_count=4, **settings):
        groups.append(ReplicaGroup(tmp_path_factory.mktemp("group"), node_count, **settings))
        groups[-1].start()
        return groups[-1]

    try:
        yield start_group
    finally:
        for group in groups:
            group.close()
            if request.session.testsfailed == initial_failure_count:
                shutil.rmtree(group.directory)


@pytest.fixture
def start_group(request, tmp_path_factory):
    """start_group(node_count=4, **settings) returns a running ReplicaGroup that lasts for one test."""
    with create_group_factory(request, tmp_path_factory) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_module_group(request, tmp_path_factory):
    """As start_group, but the group lasts for the test module."""
    with create_group_factory(request, tmp_path_factory) as factory:
        yield factory


@pytest.fixture
def group(start_group):
    """A new group of four nodes."""
    return start_group()


@pytest.fixture(scope="module")
def single_node_group(start_module_group):
    """A group of one node, shared by the tests of a module."""
    return start_module_group(node_count=1)


@pytest.fixture(scope="module")
def postgresql():
    """A PostgreSQL 15 server, shared by the tests of a module."""
    with contextlib.closing(PostgresqlServer()) as server:
        server.start()
        yield server


@pytest.fixture
def repository(tmp_path):
    """The path of a backup repository that does not exist yet."""
    yield tmp_path / "repository"
    shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def start_archiving_group(repository, start_group):
    """As start_group, for a group that archives to `repository` and purges its log at once."""
    defaults = {"log_archive_directory": repository, "log_archive_interval_ms": 20, "log_segment_size_mb": 1,
                "log_retention_seconds": 0}
    return lambda node_count=1, **settings: start_group(node_count, **{**defaults, **settings})
