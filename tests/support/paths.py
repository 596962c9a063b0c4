"""Locations of the repository and of the programs under test."""

import os
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("TALLYDB_BUILD_DIRECTORY", REPOSITORY_DIRECTORY / "build"))
TALLYDB_EXECUTABLE = BUILD_DIRECTORY / "tallydb"
WORKLOAD_DIRECTORY = REPOSITORY_DIRECTORY / "workloads"
POSTGRESQL_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
