"""Execution of external programs."""

import os
import subprocess

from support.paths import TALLYDB_EXECUTABLE

# Tests keep nodes and repositories on one file system. Earlier releases ignore these variables.
LOCAL_STORAGE_VARIABLES = {"TALLYDB_ALLOW_LOCAL_REPOSITORY": "1", "TALLYDB_ALLOW_UNARCHIVED_GROUP": "1"}
os.environ.update(LOCAL_STORAGE_VARIABLES)


def run_command(*arguments, check=True, timeout_seconds=300, **options):
    """Runs a program and returns its CompletedProcess with text output.

    With `check`, a nonzero exit code raises an AssertionError that includes the output.
    """
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_seconds, **options)
    assert not check or result.returncode == 0, (
        f"{' '.join(command)} exited with {result.returncode}:\n"
        f"{result.stdout[-4000:]}\n{result.stderr[-4000:]}")
    return result


def run_tallydb(*arguments, **options):
    return run_command(TALLYDB_EXECUTABLE, *arguments, **options)
