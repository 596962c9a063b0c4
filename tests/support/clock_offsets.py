"""Offsets for the wall clocks of nodes (tests/clock_offset)."""

import os
import struct

from support.paths import BUILD_DIRECTORY


class ClockOffsets:
    """A process that runs in `environment` uses one of `offset_count` offsets, selected by its id."""

    def __init__(self, directory, offset_count=1):
        self.offset_count = offset_count
        self._path = directory / "clock-offsets"
        self._path.write_bytes(bytes(8 * offset_count))
        # The dynamic loader ignores a missing library.
        library_path = (BUILD_DIRECTORY / "libclock_offset.so").resolve(strict=True)
        self.environment = {**os.environ, "LD_PRELOAD": str(library_path),
                            "CLOCK_OFFSET_PATH": str(self._path), "ASAN_OPTIONS": "verify_asan_link_order=0"}

    def set_offsets(self, offsets_seconds):
        with self._path.open("r+b") as file:
            file.write(struct.pack(f"{self.offset_count}q", *offsets_seconds))
