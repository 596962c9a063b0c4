"""The executables of earlier releases, which are built from the repository's history."""

import fcntl
import os
from pathlib import Path

from support.commands import run_command
from support.paths import BUILD_DIRECTORY, REPOSITORY_DIRECTORY

RELEASE_COMMITS = {"0.1.0": "fe199cd", "0.2.0": "97dc159", "0.3.0": "37e24a99", "0.4.0": "6fb52cb3"}


def get_release_executable(version):
    """Builds the release once, unless TALLYDB_RELEASE_DIRECTORY names a directory with VERSION/tallydb."""
    if prebuilt_directory := os.environ.get("TALLYDB_RELEASE_DIRECTORY"):
        return Path(prebuilt_directory, version, "tallydb")
    directory = BUILD_DIRECTORY / f"release-{version}"
    directory.mkdir(exist_ok=True)
    executable = directory / "build/tallydb"
    with open(directory / "build.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not executable.exists():
            run_command("sh", "-c", 'git archive "$1" | tar -x -C "$0" && make -C "$0"', directory,
                        RELEASE_COMMITS[version], cwd=REPOSITORY_DIRECTORY, timeout_seconds=3600)
    return executable
