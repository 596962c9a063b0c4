"""Known A4: a repository is created below a mount point that is not mounted and that /etc/fstab omits.

CheckVolumeIsMounted (src/backup/mount_check.cc) knows only /etc/fstab, not systemd mount units or autofs. `cluster start`
and `backup` succeed on the local disk, the node purges its log, and the backup volume stays empty.
"""
import contextlib
import os
import signal
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command
from payments_support import IS_CONTROL, mount_volume

SETTINGS = ["memory_budget_mb=256", "log_archive_directory={root}/backup/wallets", "log_segment_size_mb=1", "log_retention_seconds=1", "engine_sync_interval_ms=300"]
del os.environ["TALLYDB_ALLOW_LOCAL_REPOSITORY"]
with open_group(17100, 1, SETTINGS, should_start=False) as group, contextlib.ExitStack() as stack:
    mount_point = group.root / "backup"
    mount_point.mkdir()
    if IS_CONTROL:
        stack.enter_context(mount_volume(mount_point))
    stack.callback(group.stop_group)
    try:
        group.start_group()
        run_command("backup", "--dir", group.directory, "--repository", mount_point / "wallets")
    except RuntimeError as error:
        print("refused:", error)
        check_equal("the volume is mounted, and the error names the option",
                    (IS_CONTROL, "--allow-local-repository" in str(error)), (False, True))
        check_equal("files below the mount point", list(mount_point.iterdir()), [])
        exit_with_result()
    group.stop_node(0, signal.SIGTERM)  # Ends the log retention for the backup.
    group.start_group()
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id bigserial PRIMARY KEY, memo text)")
    for _ in range(100):
        execute_sql(connection, "INSERT INTO payments (memo) VALUES (%s)", [os.urandom(25_000).hex()])
    time.sleep(5)
    group.stop_node(0, signal.SIGTERM)
    print("the node's log starts with", run_command("log", "dump", "--data-dir", group.get_node_directory(0), "--json").stdout[:24])
    if not IS_CONTROL:
        stack.enter_context(mount_volume(mount_point))
    result = run_command("restore", "--repository", mount_point / "wallets", "--data-dir", group.root / "restored", check=False)
    check_equal(f"exit code of a restore from the mounted volume {result.stderr.strip()[-150:]!r}", result.returncode, 0)
exit_with_result()
