"""Limits the memory of servers, page cache included. Needs root."""

import contextlib
import os
from collections.abc import Callable, Iterator
from pathlib import Path


class MemoryCgroup:
    """A child of this process's memory cgroup (version 1), or of the root cgroup (version 2)."""

    def __init__(self, limit_bytes: int, node_index: int = 0) -> None:
        paths = dict(line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
        is_version_1 = "memory" in paths
        root = Path("/sys/fs/cgroup/memory" if is_version_1 else "/sys/fs/cgroup")
        self._own_path = root / paths["memory" if is_version_1 else ""].lstrip("/")
        self._path = (self._own_path if is_version_1 else root) / f"tallydb-{os.getpid()}-{node_index}"
        self._path.mkdir()
        (self._path / ("memory.limit_in_bytes" if is_version_1 else "memory.max")).write_text(
            str(limit_bytes)
        )

    def run_inside(self, function: Callable[[], None]) -> None:
        """The processes that `function` starts stay in the cgroup."""
        (self._path / "cgroup.procs").write_text(str(os.getpid()))
        try:
            function()
        finally:
            (self._own_path / "cgroup.procs").write_text(str(os.getpid()))

    def get_anonymous_bytes(self) -> int:
        fields = dict(line.split() for line in (self._path / "memory.stat").read_text().splitlines())
        return int(fields.get("anon") or fields["rss"]) + int(fields["shmem"])

    def close(self) -> None:
        with contextlib.suppress(OSError):  # A stopped process can take a moment to leave.
            self._path.rmdir()


def list_files(directory: Path) -> Iterator[Path]:
    return (Path(parent) / name for parent, _, names in os.walk(directory) for name in names)


def drop_page_cache(directory: Path) -> None:
    for path in list_files(directory):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
