# flags: open
"""Known (journal/decisions/archive-registry.md): a machine has separate file systems for /, /var and the data, and the backup volume at
/var/backups is neither mounted nor in /etc/fstab. `cluster start` and `backup` exit with 0 and write to the local /var. After the loss
of that machine, the backup volume is empty.

Promise: O91 and O6 (a repository is not created below an unmounted volume), O8.
Cause: CheckRepositoryVolume (src/cli/repository_creation.cc) refuses only the devices of / and of the data directory.
A safe default: without --allow-local-repository, create a repository only on a network file system, or directly below a mount point
that has no other part of the machine's tree. Refusing an empty nearest parent that is no mount point would also cover this case.
--control mounts the backup volume.
"""
import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, try_tallydb


@contextlib.contextmanager
def mount_file_system(mount_point, *options):
    mount_point.mkdir(exist_ok=True)
    subprocess.run(["mount", *options, mount_point], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


del os.environ["TALLYDB_ALLOW_LOCAL_REPOSITORY"]
with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
    root = Path(directory)
    for name in ("var", "backup_volume"):
        stack.enter_context(mount_file_system(root / name, "-t", "tmpfs", "-o", "size=64m", "none"))
    mount_point = root / "var/backups"
    mount_point.mkdir()
    if IS_CONTROL:
        stack.enter_context(mount_file_system(mount_point, "--bind", root / "backup_volume"))
    with open_group(log_archive_directory=mount_point / "wallets") as database:
        database.execute_sql("CREATE TABLE payments (id int); INSERT INTO payments VALUES (1)")
        result = try_tallydb("backup", "--dir", database.server.directory, "--repository", mount_point / "wallets")
    assert result.returncode == 0 or not IS_CONTROL, result.output
    if result.returncode == 0:
        result = try_tallydb("restore", "--repository", root / "backup_volume/wallets", "--data-dir", root / "restored")
        check_equal("exit code of a restore from the backup volume", result.returncode, 0)
exit_with_result()
