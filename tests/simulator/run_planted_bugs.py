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
    test: str | None = None  # A pytest selection that replaces the simulator.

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


def find_test_failure(directory: Path, test: str, job_count: int) -> str | None:
    """Builds the server and runs `test`; returns the first line of its error."""
    run_build_command(directory, "ninja", "-C", "build", f"-j{job_count}", "tallydb",
                      "power_loss_file_system")
    result = subprocess.run([sys.executable, "-m", "pytest", "--tb=short", "-m", "long", test],
                            cwd=directory, capture_output=True, text=True)
    if result.returncode == 0:
        return None
    if result.returncode != 1:
        sys.exit(f"pytest could not run {test}:\n{result.stdout[-3000:]}{result.stderr[-3000:]}")
    return next(line for line in result.stdout.splitlines() if line.startswith("E "))[:300]


def find_violation(directory: Path, arguments: argparse.Namespace, test: str | None) -> str | None:
    """Builds and runs the simulator; returns the lowest failing seed and one violation."""
    if test:
        return find_test_failure(directory, test, arguments.job_count)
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
    parser.add_argument("--simulator", default="simulator",
                        choices=["simulator", "transaction_simulator", "logical_replication", "faults"])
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
        for test in {bug.test for bug in bugs}:
            if violation := find_violation(directory, arguments, test):
                sys.exit(f"the unmodified code fails {violation}")
        for bug in bugs:
            path = directory / bug.path
            source = path.read_text()
            path.write_text(bug.modify_source(source))
            violation = find_violation(directory, arguments, bug.test)
            path.write_text(source)
            missed_count += violation is None
            print(f"{bug.name}: {violation or 'NOT DETECTED'}", flush=True)
    print(f"{len(bugs) - missed_count} of {len(bugs)} planted bugs were detected")
    return 1 if missed_count > 0 else 0


if __name__ == "__main__":
    sys.exit(main())
