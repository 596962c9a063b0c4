"""Extracts and runs the shell blocks of docs/runbooks.md."""

import os
import re
import sys

from support.commands import LOCAL_STORAGE_VARIABLES, run_command
from support.paths import BUILD_DIRECTORY, REPOSITORY_DIRECTORY
from support.replica_group import HOST


def read_blocks():
    """Returns the blocks by (heading, block index)."""
    sections = (REPOSITORY_DIRECTORY / "docs/runbooks.md").read_text().split("\n## ")
    return {(section.partition("\n")[0], index): block for section in sections
            for index, block in enumerate(re.findall(r"```sh\n(.*?)```", section, re.DOTALL))}


def run_runbook(group, heading, data_directory, block_index=0, **variables):
    """Runs one shell block of a section for the node in `data_directory`, and returns its output."""
    block = read_blocks()[heading, block_index]
    environment = {
        **group.get_environment(), "PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}", "HOST": HOST,
        "PYTHONPATH": REPOSITORY_DIRECTORY / "tests", "DIR": data_directory, "NAME": data_directory.name,
        "no_proxy": HOST, **LOCAL_STORAGE_VARIABLES, **variables}
    systemctl = f'systemctl() {{ "{sys.executable}" -m operations.node_service "$@"; }}\n'
    return run_command("bash", "-euc", systemctl + block,
                       env={name: str(value) for name, value in environment.items()}).stdout
