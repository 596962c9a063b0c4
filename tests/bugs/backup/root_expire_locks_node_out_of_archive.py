"""Root's `repository expire` on an archive without backups creates `backups/` as root, with mode 0700, and exits with 0.

The node then reports permanently that it "does not archive its log" and no longer checks for gaps, and the service's user cannot take a backup there.
Promise: O16 and O18 (commands that root runs leave files that the service can use; `expire` only deletes), and the accuracy of `status`.
Cause: ExpireBackups calls LockBackups, which creates the directory, and RunRepositoryExpire does not use RunPreservingOwner.
The control runs `expire` as the service's user.
"""
import shutil

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, wait_until
from support.commands import run_command

SERVICE_USER_PREFIX = ["setpriv", "--reuid", "nobody", "--regid", "nogroup", "--clear-groups"]

with open_operated_group("log_archive_directory={root}/archive") as group:
    shutil.chown(group.root, "nobody", "nogroup")
    executable = shutil.copy(EXECUTABLE, group.root)
    node = group.create_node(executable)
    node.command_prefix = SERVICE_USER_PREFIX
    node.initialize_directory()
    node.start_server()
    run_command(executable, "compare", "--data-dir", node.directory, check=False)
    archive = group.root / "archive"
    run_command(*SERVICE_USER_PREFIX * IS_CONTROL, executable, "repository", "expire", "--repository", archive, "--keep", 1)
    error_line = wait_until(lambda: [line for line in run_command(executable, "status", "--data-dir", node.directory, check=False).stdout.splitlines()
                                     if "does not archive" in line], 5)
    backup = run_command(*SERVICE_USER_PREFIX, executable, "backup", "--data-dir", node.directory, "--repository", archive, check=False)
    exit_with_verdict(f"status: {error_line}; backup: {backup.stderr.strip()}" if error_line or backup.returncode != 0 else "")
