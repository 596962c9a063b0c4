"""The programs of PostgreSQL 18, which micromamba installs from conda-forge."""

import fcntl
import os
import shutil
import tempfile
from pathlib import Path

from support.commands import run_command
from support.prerequisites import report_missing_prerequisite

DIRECTORY_VARIABLE = "TALLYDB_POSTGRESQL_18_BIN_DIRECTORY"


def install_postgresql_18():
    """Returns the directory of the programs. Installs them once, unless DIRECTORY_VARIABLE is set."""
    if existing_directory := os.environ.get(DIRECTORY_VARIABLE):
        return Path(existing_directory)
    # A server that root starts runs as another user, who may have no access to the build directory.
    directory = Path(tempfile.gettempdir(), f"tallydb-postgresql18-{os.geteuid()}")
    directory.mkdir(exist_ok=True)
    assert directory.lstat().st_uid == os.geteuid(), f"another user owns {directory}"
    directory.chmod(0o755)
    prefix, completion_marker = directory / "environment", directory / "installed"
    with open(directory / "install.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not completion_marker.exists():
            if not shutil.which("micromamba"):
                report_missing_prerequisite(
                    "micromamba", f"PostgreSQL 18 needs micromamba in PATH, or {DIRECTORY_VARIABLE}")
            shutil.rmtree(prefix, ignore_errors=True)
            run_command("micromamba", "create", "-y", "-p", prefix, "-c", "conda-forge", "postgresql=18",
                        timeout_seconds=900, umask=0o022)
            completion_marker.touch()
    return prefix / "bin"
