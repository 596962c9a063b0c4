#!/usr/bin/python3
"""Runs the long tests, as many at once as the machine's cores and memory allow (`make test-long`).

Each job is a process with its own directory, which is deleted if the job passes.
"""

import argparse
import atexit
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from support.commands import run_command
from support.paths import BUILD_DIRECTORY, REPOSITORY_DIRECTORY

PYTEST_COMMAND = [sys.executable, "-m", "pytest", "-q", "-m", "long", "-p", "no:cacheprovider"]
CTEST_COMMAND = ["ctest", "--test-dir", str(BUILD_DIRECTORY), "--label-regex", "long"]
USABLE_MEMORY_FRACTION = 0.7
FAILURE_OUTPUT_LINE_COUNT = 60
SUMMARY_PATTERN = re.compile(r"^result: |seeds passed|planted bugs were detected")


@dataclass(frozen=True)
class Resources:
    core_count: float
    memory_gb: float


# The cores and the memory reserved for a job, by the first key that its name contains. Jobs start in this
# order, longest first. The simulator has no real-time timeouts, so it runs at idle priority on unused cores.
RESOURCES_BY_NAME = {
    "one_hour": Resources(4, 8),
    "simulator": Resources(0, 3),
    "_model": Resources(0, 6),
    "sustained_overload": Resources(6, 12),
    "at_peak_load": Resources(24, 32),
    "zone_fails_in_a_large_transaction[500_mb": Resources(4, 24),
    "500_mb": Resources(4, 20),
    "test_zone_faults": Resources(6, 8),
    "test_combined_features": Resources(6, 8),
    "test_audit": Resources(6, 6),
    "test_file_operation_errors": Resources(0.4, 0.7),
    "test_file_damage": Resources(0.4, 0.7),
    "tests/differential": Resources(1, 1),
    "test_schema_changes": Resources(1, 1),
    "saturated_volume": Resources(6, 10),
    "queued_reads_depose": Resources(6, 8),
    "large_transaction": Resources(3, 6),
    "test_orchestrator": Resources(2, 1),
    "test_combined_faults": Resources(3, 3),
    "": Resources(3, 1.5),
}


@dataclass
class Job:
    name: str
    command: list[str]

    def __post_init__(self) -> None:
        self.rank, self.resources = next(
            (rank, resources) for rank, (key, resources) in enumerate(RESOURCES_BY_NAME.items())
            if key in self.name)

    def start(self, output_directory: Path) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="", dir=output_directory))
        self.output_path = self.directory / "output.txt"
        self.start_time = time.monotonic()
        # Linux's autogroup scheduling divides the CPU by session, and each server has its own. In one shared
        # session, the file systems and clients of all jobs together would have the weight of one server.
        with self.output_path.open("w") as output:
            self.process = subprocess.Popen(
                self.command, cwd=REPOSITORY_DIRECTORY, stdout=output, stderr=subprocess.STDOUT,
                stdin=subprocess.DEVNULL, start_new_session=True,
                env={**os.environ, "PYTEST_ADDOPTS": f"--basetemp={self.directory / 'data'}"})

    def interrupt(self) -> None:
        if self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGINT)

    def report_result(self) -> None:
        description = f"{self.name} ({time.monotonic() - self.start_time:.0f} s)"
        lines = self.output_path.read_text(errors="replace").splitlines()
        if self.process.returncode == 0:
            print(f"{time.strftime('%T')} PASSED {description}",
                  *filter(SUMMARY_PATTERN.search, lines), sep="\n    ", flush=True)
            shutil.rmtree(self.directory)
        else:
            print(f"{time.strftime('%T')} FAILED {description}; its files are in {self.directory}",
                  *lines[-FAILURE_OUTPUT_LINE_COUNT:], sep="\n    ", flush=True)


def collect_jobs() -> list[Job]:
    """A job is a CTest test, a fault test, a reproduction, or a pytest module, whose tests share servers."""
    pytest_output = run_command(*PYTEST_COMMAND, "--collect-only", cwd=REPOSITORY_DIRECTORY).stdout
    pytest_names = dict.fromkeys(
        line if line.startswith(("tests/faults/", "tests/bugs/")) else line.partition("::")[0]
        for line in pytest_output.splitlines() if "::" in line)
    ctest_names = re.findall(r"Test +#\d+: (\S+)", run_command(*CTEST_COMMAND, "--show-only").stdout)
    jobs = [Job(name, [*PYTEST_COMMAND, "-rP", name]) for name in pytest_names] + [
        Job(name, ["chrt", "--idle", "0", *CTEST_COMMAND, "--verbose", "-R", f"^{name}$"])
        for name in ctest_names]
    return sorted(jobs, key=lambda job: job.rank)


def fits_capacity(jobs: list[Job], capacity: Resources) -> bool:
    return (sum(job.resources.core_count for job in jobs) <= capacity.core_count
            and sum(job.resources.memory_gb for job in jobs) <= capacity.memory_gb)


def run_jobs(jobs: list[Job], capacity: Resources, output_directory: Path) -> None:
    """Starts each job as soon as it fits. A job that exceeds `capacity` runs alone."""
    pending_jobs = list(jobs)
    running_jobs: list[Job] = []
    while pending_jobs or running_jobs:
        for job in list(pending_jobs):
            if not running_jobs or fits_capacity([*running_jobs, job], capacity):
                job.start(output_directory)
                atexit.register(job.interrupt)
                pending_jobs.remove(job)
                running_jobs.append(job)
                break  # One start per iteration, so that the jobs' loading phases do not coincide.
        time.sleep(1)
        for job in [job for job in running_jobs if job.process.poll() is not None]:
            running_jobs.remove(job)
            job.report_result()


def main() -> int:
    memory_gb = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="a regular expression that selects job names")
    parser.add_argument("--core-count", type=float, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--memory-gb", type=float, default=USABLE_MEMORY_FRACTION * memory_gb)
    arguments = parser.parse_args()
    jobs = [job for job in collect_jobs() if re.search(arguments.pattern, job.name)]
    if not jobs:
        sys.exit(f"no job name matches pattern={arguments.pattern!r}")

    start_time = time.monotonic()
    output_directory = Path(tempfile.mkdtemp(prefix="tallydb-long-"))
    print(f"Running {len(jobs)} jobs in {output_directory}", flush=True)
    run_jobs(jobs, Resources(arguments.core_count, arguments.memory_gb), output_directory)
    failed_names = [job.name for job in jobs if job.process.returncode != 0]
    print(f"{len(jobs) - len(failed_names)} of {len(jobs)} jobs passed in "
          f"{(time.monotonic() - start_time) / 60:.1f} minutes",
          *(f"FAILED {name}" for name in failed_names), sep="\n")
    if not failed_names:
        output_directory.rmdir()
    return 1 if failed_names else 0


if __name__ == "__main__":
    sys.exit(main())
