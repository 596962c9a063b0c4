"""Each program in sessions/ prints the same on TallyDB as on PostgreSQL.

The sessions of npm packages run only if NODE_PATH names a node_modules directory that has them.
SESSION_PYTHON selects an interpreter with other versions of the Python frameworks.
"""

import contextlib
import difflib
import os
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.commands import run_command
from support.postgresql_server import PostgresqlServer

INTERPRETERS = {".py": [os.environ.get("SESSION_PYTHON", sys.executable)], ".rb": ["ruby"],
                ".go": ["go", "run"], ".js": ["node"], ".sh": ["bash"]}
SUFFIXES = INTERPRETERS if "NODE_PATH" in os.environ else [".py", ".rb", ".go"]
SESSION_PATHS = sorted(path for path in pathlib.Path(__file__).with_name("sessions").iterdir()
                       if path.suffix in SUFFIXES)
# Go builds from Debian's source packages, without the network.
GO_VARIABLES = {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode", "GOFLAGS": "", "CGO_ENABLED": "0"}


@pytest.mark.parametrize("path", SESSION_PATHS, ids=lambda path: path.stem)
def test_session_has_the_output_that_it_has_on_postgresql(start_group, tmp_path_factory, path):
    def run_session(server):
        process = run_command(*INTERPRETERS[path.suffix], path, cwd=tmp_path_factory.mktemp("session"),
                              env={**server.get_environment(), **GO_VARIABLES}, check=False)
        assert process.returncode == 0, f"{type(server).__name__}: {process.stderr}"
        return process.stdout.splitlines()

    with contextlib.closing(PostgresqlServer()) as postgresql, ThreadPoolExecutor() as pool:
        group = pool.submit(start_group, node_count=1)
        postgresql.start()
        expected_lines = run_session(postgresql)
        actual_lines = run_session(group.result())

    differences = "\n".join(difflib.unified_diff(expected_lines, actual_lines, n=1))
    assert not differences, differences
    assert len(expected_lines) > 10
