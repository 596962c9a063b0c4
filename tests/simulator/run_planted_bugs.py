#!/usr/bin/python3
"""Checks that a simulator detects each bug of its planted_bugs.toml.

Each bug is a source substitution, applied to a temporary copy of the repository.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class PlantedBug:
    name: str
    path: str
    original: str
    replacement: str

    def modify_source(self, source: str) -> str:
        """Replaces the only occurrence of `original`, ignoring differences in white space."""
        pattern = r"\s+".join(re.escape(word) for word in self.original.split())
        modified_source, match_count = re.subn(pattern, lambda _: self.replacement, source)
        if match_count != 1:
            sys.exit(f"{self.name}: `original` occurs {match_count} times in {self.path}")
        return modified_source


def load_bugs(simulator: str, names: list[str]) -> list[PlantedBug]:
    tables = tomllib.loads((REPOSITORY_DIRECTORY / "tests" / simulator / "planted_bugs.toml").read_text())
    if unknown_names := set(names) - set(tables):
        sys.exit(f"unknown bugs: {sorted(unknown_names)}")
    return [PlantedBug(name, **tables[name]) for name in names or tables]


def run_build_command(directory: Path, *command: str) -> None:
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"{' '.join(command)} failed:\n{result.stdout[-3000:]}{result.stderr[-3000:]}")


def copy_repository(directory: Path) -> None:
    shutil.copytree(REPOSITORY_DIRECTORY, directory, dirs_exist_ok=True,
                    ignore=shutil.ignore_patterns(".git", "build", "build-*"))


def find_violation(directory: Path, arguments: argparse.Namespace) -> str | None:
    """Builds and runs the simulator; returns the lowest failing seed and one violation."""
    run_build_command(directory, "ninja", "-C", "build", f"-j{arguments.job_count}", arguments.simulator)
    result = subprocess.run(
        [directory / "build" / arguments.simulator, f"--seed-count={arguments.seed_count}",
         f"--job-count={arguments.job_count}", "--maximum-failure-count=1"], capture_output=True, text=True)
    seeds = [int(seed) for seed in re.findall(r"--first-seed (\d+)", result.stdout)]
    if not seeds:
        return None
    message = result.stderr.partition("\n")[0]
    return f"seed {min(seeds)}: {message}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to check (default: all)")
    parser.add_argument("--simulator", choices=["simulator", "transaction_simulator"], default="simulator")
    parser.add_argument("--seed-count", type=int, default=20_000)
    parser.add_argument("--job-count", type=int, default=os.cpu_count())
    parser.add_argument("--check-only", action="store_true", help="only check that each pattern matches")
    arguments = parser.parse_args()
    bugs = load_bugs(arguments.simulator, arguments.names)
    for bug in bugs:
        bug.modify_source((REPOSITORY_DIRECTORY / bug.path).read_text())
    if arguments.check_only:
        return 0

    missed_count = 0
    with tempfile.TemporaryDirectory(prefix="tallydb-planted-bugs-") as directory_name:
        directory = Path(directory_name)
        copy_repository(directory)
        run_build_command(directory, "cmake", "-B", "build", "-GNinja", "-DTALLYDB_BUILD_TESTS=ON")
        if violation := find_violation(directory, arguments):
            sys.exit(f"the unmodified code fails {violation}")
        for bug in bugs:
            path = directory / bug.path
            source = path.read_text()
            path.write_text(bug.modify_source(source))
            violation = find_violation(directory, arguments)
            path.write_text(source)
            missed_count += violation is None
            print(f"{bug.name}: {violation or 'NOT DETECTED'}", flush=True)
    print(f"{len(bugs) - missed_count} of {len(bugs)} planted bugs were detected")
    return 1 if missed_count > 0 else 0


if __name__ == "__main__":
    sys.exit(main())
