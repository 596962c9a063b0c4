# flags: open long
"""The backup volume is neither mounted nor in /etc/fstab. Its mount point holds a file, and is on a local file system other than those of the
system and the data. `backup` exits with 0, and the backup volume stays empty.

Promise: O91 and O6 (a repository is not created below an unmounted volume).
Cause: CheckRepositoryVolume cannot distinguish that mount point from a directory of a backup disk. --control mounts the backup volume.
"""
import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, try_tallydb


def mount_file_system(mount_point, *options):
    mount_point.mkdir(exist_ok=True)
    subprocess.run(["mount", *options, mount_point], check=True)
    stack.callback(subprocess.run, ["umount", "--lazy", mount_point], check=True)


del os.environ["TALLYDB_ALLOW_LOCAL_REPOSITORY"]
with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack, open_group() as database:
    root = Path(directory)
    for name in ("srv", "backup_volume"):
        mount_file_system(root / name, "-t", "tmpfs", "-o", "size=64m", "none")
    mount_point = root / "srv/backups"
    mount_point.mkdir()
    (mount_point / "README").write_text("The backup volume is mounted here.\n")
    if IS_CONTROL:
        mount_file_system(mount_point, "--bind", root / "backup_volume")
    result = try_tallydb("backup", "--dir", database.server.directory, "--repository", mount_point / "wallets")
    assert result.returncode == 0 or not IS_CONTROL, result.output
    if result.returncode == 0:
        check_equal("the backup volume has the repository", (root / "backup_volume/wallets").exists(), True)
exit_with_result()
