"""After root's `backup` is interrupted, every backup by the repository's owner fails.

Trigger: Ctrl-C during `backup` as root, in a repository of the service user.
Cause: RunPreservingOwner (src/cli/ownership.cc) changes the owner only after the action has returned, so
backups/incomplete stays root's with mode 0700.
"""
import os
import shutil
import signal
import subprocess

from recovery_support import (EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group,
                              require_result, wait_until)
from restores_support import create_tables, insert_padding

SERVICE_USER_ID = 65534

with open_group(1) as group:
    node, volume = group.nodes[0], group.root / "volume"
    group.root.chmod(0o755)
    volume.mkdir()
    executable = shutil.copy(EXECUTABLE, volume)
    credentials_path = shutil.copy(group.credentials_path, volume)
    for path in (volume, credentials_path):
        os.chown(path, SERVICE_USER_ID, SERVICE_USER_ID)
    command = [executable, "backup", "--peer", node.peer_address, "--credentials", credentials_path,
               "--repository", volume / "repository"]
    create_tables(group)
    require_result(subprocess.run(command, user=SERVICE_USER_ID).returncode == 0, "the first backup failed")
    insert_padding(group, 4)
    process = subprocess.Popen([*command, "--rate-mb-per-second", "1"],
                               preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    require_result(wait_until((volume / "repository/backups/incomplete/engine").exists), "no download")
    if not IS_CONTROL:
        process.send_signal(signal.SIGINT)
    process.wait()
    check_equal("exit codes of the owner's next backups",
                [subprocess.run(command, user=SERVICE_USER_ID).returncode for _ in range(2)], [0, 0])
exit_with_result()
