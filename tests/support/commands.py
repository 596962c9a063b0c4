"""Execution of external programs."""

import subprocess

from support.paths import TALLYDB_EXECUTABLE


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
