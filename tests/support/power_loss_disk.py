"""Controls a mount of the power-loss file system (tests/power_loss/README.md)."""

import json
import os
import subprocess
import threading

from support.paths import BUILD_DIRECTORY
from support.prerequisites import report_missing_prerequisite
from support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


class PowerLossDisk:
    """An empty in-memory file system at `mount_point` until `close`. Thread-safe."""

    ALL_OPERATIONS = ["read", "write", "allocate", "sync", "create", "rename", "remove", "sync_directory"]

    def __init__(self, mount_point):
        if not os.access("/dev/fuse", os.R_OK | os.W_OK):
            report_missing_prerequisite("fuse", "this user cannot open /dev/fuse")
        mount_point.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.mount_point = mount_point
        self._lock = threading.Lock()
        self.process = subprocess.Popen([BUILD_DIRECTORY / "power_loss_file_system", mount_point],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.get_injected_fault_count()  # The first answer follows the mount.

    def close(self):
        self.process.communicate(timeout=DEFAULT_TIMEOUT_SECONDS)

    def add_rule(self, action, operations, pattern="*", **fields):
        """Adds a FaultRule (tests/power_loss/fault_injector.h)."""
        self.send_command("add_rule", action=action, operations=operations, pattern=pattern, **fields)

    def clear_rules(self, fails_held_requests=False):
        self.send_command("clear_rules", fails_held_requests=fails_held_requests)

    def disable_rules(self):
        """Injects no further fault, but keeps the count of the injected ones."""
        self.send_command("disable_rules")

    def make_unreadable(self, path, begin=0, end=1 << 60):
        with path.open("rb") as file:
            self.send_command("make_unreadable", inode_number=os.fstat(file.fileno()).st_ino, begin=begin,
                              end=end)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def cut_power(self, seed=None):
        """Discards every unsynced change or, with `seed`, a random subset. No file may be open."""
        self.send_command("cut_power", keeps_random_subset=seed is not None, seed=seed or 0)

    def set_free_size(self, size_bytes):
        self.send_command("set_free_size", size_bytes=size_bytes)

    def get_injected_fault_count(self):
        return self.send_command("get_statistics")["injected_fault_count"]

    def wait_for_fault(self, timeout_seconds=DEFAULT_TIMEOUT_SECONDS):
        wait_until(self.get_injected_fault_count, f"a fault in {self.mount_point}", timeout_seconds)

    def send_command(self, command, **fields):
        with self._lock:
            print(json.dumps({"command": command, **fields}), file=self.process.stdin, flush=True)
            answer = self.process.stdout.readline()
        assert answer, f"the file system at {self.mount_point} exited with {self.process.wait()}"
        return json.loads(answer)
