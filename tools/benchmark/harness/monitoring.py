"""Reads the metrics of running nodes, and the CPU time and memory of their processes."""

import os
import re
import time
import tomllib
import urllib.request
from pathlib import Path

LOAD_RECORD_COUNT = 500  # Per second; more than any background activity.
LOAD_TIMEOUT_SECONDS = 120

Metrics = dict[str, float]
ThreadTimes = dict[tuple[str, str], list[int]]


def read_metrics(address: str) -> Metrics:
    with urllib.request.urlopen(f"http://{address}/metrics") as response:
        samples = re.findall(r"^tallydb_(\S+) (\S+)$", response.read().decode(), re.MULTILINE)
    return {name: float(value) for name, value in samples}


def find_primary(directory: Path) -> tuple[str, int]:
    for path in directory.glob("node*/tallydb.toml"):
        address = tomllib.loads(path.read_text())["http_address"]
        if read_metrics(address)['role{role="primary"}']:
            return address, int(path.with_name("tallydb.pid").read_text())
    raise SystemExit(f"{directory} has no primary")


def wait_for_load(address: str) -> None:
    for _ in range(LOAD_TIMEOUT_SECONDS):
        record_count = read_metrics(address)["commit_records_total"]
        time.sleep(1)
        if read_metrics(address)["commit_records_total"] - record_count >= LOAD_RECORD_COUNT:
            return
    raise SystemExit(f"{address} did not reach {LOAD_RECORD_COUNT} records/s within {LOAD_TIMEOUT_SECONDS} s")


def read_thread_times(pid: int) -> ThreadTimes:
    """Maps (name, thread id) to the nanoseconds that the thread has run and has waited."""
    times = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            name = (task / "comm").read_text().strip().rstrip("-0123456789")
            times[name, task.name] = [int(field) for field in (task / "schedstat").read_text().split()[:2]]
        except (FileNotFoundError, ProcessLookupError):
            continue
    return times


def read_steal_seconds() -> float:
    """Returns the time that all virtual CPUs together have waited for the host's since the boot."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def compute_steal_percent(initial_steal_seconds: float, load_seconds: float) -> float:
    """Attributes all steal since `initial_steal_seconds` to the load, so the result is an upper bound."""
    cpu_seconds = load_seconds * len(os.sched_getaffinity(0))
    return round(100 * (read_steal_seconds() - initial_steal_seconds) / cpu_seconds, 1)


def read_private_memory_mb(pid: int) -> int:
    return int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10
