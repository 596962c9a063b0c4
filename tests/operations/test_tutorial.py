"""Executes docs/tutorial.md."""

import contextlib
import os
import re

from support.commands import run_command
from support.paths import BUILD_DIRECTORY, REPOSITORY_DIRECTORY
from support.replica_group import ReplicaGroup


def test_tutorial_prints_its_documented_output(work_directory):
    text = (REPOSITORY_DIRECTORY / "docs/tutorial.md").read_text()
    _, *commands = re.findall(r"```sh\n(.*?)```", text, re.DOTALL)  # The first block sets the variables.
    expected_outputs = re.findall(r"```text\n(.*?)```", text, re.DOTALL)

    with contextlib.closing(ReplicaGroup(work_directory / "ledger")) as group:
        environment = {**os.environ, "PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}",
                       "DIR": str(group.directory), "PORT": str(group.base_port)}
        result = run_command("bash", "-euc", "".join(commands), env=environment)

    assert "ERROR" not in result.stderr
    assert [f"\n{output}" in result.stdout for output in expected_outputs] == [True] * 3, result.stdout
