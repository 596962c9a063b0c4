import contextlib
import shutil

import pytest

from faults.fault_group import FaultGroup
from faults.libpq_calls import keep_gil_in_nonblocking_calls
from faults.scenario import Scenario

keep_gil_in_nonblocking_calls()


@pytest.fixture
def start_fault_group(request, tmp_path_factory):
    """Returns a function that starts a FaultGroup. After a failure, the nodes' files stay for diagnosis."""
    initial_failure_count = request.session.testsfailed
    groups = []

    def start_group(node_count=4, **options):
        groups.append(FaultGroup(tmp_path_factory.mktemp("group"), node_count, **options))
        groups[-1].start()
        return groups[-1]

    yield start_group
    has_failed = request.session.testsfailed != initial_failure_count
    for group in groups:
        with contextlib.closing(group):
            for node in group.nodes if has_failed and group.has_simulated_disks else []:
                group.save_disk(node, "final")
        if not has_failed:
            shutil.rmtree(group.directory)


@pytest.fixture
def start_scenario(start_fault_group):
    """Returns a function with the arguments of Scenario; it returns once every client is running."""
    with contextlib.ExitStack() as resources:

        def start(*arguments, **options):
            scenario = resources.enter_context(contextlib.closing(Scenario(*arguments, **options)))
            scenario.wait_for_clients()
            return scenario

        yield start
