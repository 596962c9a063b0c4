import pytest


@pytest.fixture(scope="module")
def module_group(start_module_group):
    """A group of four nodes, shared by the tests of a module."""
    return start_module_group()


@pytest.fixture
def fail_over(module_group):
    """fail_over() kills the primary and waits for the next one. The node restarts after the test."""
    def kill_primary():
        module_group.wait_for_replicas()
        old_primary = module_group.wait_for_primary()
        old_primary.kill()
        module_group.wait_for_primary(excluded_nodes=[old_primary])

    yield kill_primary
    module_group.start()
