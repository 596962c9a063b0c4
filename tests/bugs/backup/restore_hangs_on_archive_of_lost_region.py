"""Copy in another region: the first region is lost, and the mount of the voters' archive hangs. `restore`
of the copy's complete repository hangs too, also with --to-index. Release 0.2.0 completes.

Cause: ArchiveSet::Open (src/backup/archive_set.cc) opens every member's archive without a timeout, even if
the repository reaches the target.
--control leaves the file system of the voters' archive running.
"""
import signal
import subprocess

from recovery_support import EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group
from support.power_loss_disk import PowerLossDisk
from restores_support import configure_archive, create_tables, take_backup, wait_for_archives

with open_group(1, ["log_archive_interval_ms=100"]) as group:
    primary, copy, repository = group.nodes[0], group.create_node(), group.root / "repository"
    copy.initialize_joining_node([primary], "--non-voter")
    copy.start_server()
    group.wait_for_nodes([copy])
    disk = PowerLossDisk(group.root / "volume")
    try:
        configure_archive(group, primary, group.root / "volume" / "archive")
        configure_archive(group, copy, repository)
        group.commit_sql("SELECT 1")
        take_backup(copy, repository)
        create_tables(group)
        [(index,)] = group.commit_sql("SELECT tallydb_applied_index()")
        wait_for_archives([copy])
        primary.stop_server()
        if not IS_CONTROL:
            disk.process.send_signal(signal.SIGSTOP)
        command = subprocess.Popen([EXECUTABLE, "restore", "--repository", repository, "--to-index",
                                    str(index), "--data-dir", group.root / "restored"],
                                   stdout=subprocess.DEVNULL)
        try:
            exit_code = command.wait(15)
        except subprocess.TimeoutExpired:
            exit_code = "still running after 15 s"
        disk.process.send_signal(signal.SIGCONT)
        command.wait(30)
        check_equal("exit code of restore", exit_code, 0)
    finally:
        disk.process.send_signal(signal.SIGCONT)
        primary.stop_server()
        disk.process.communicate(timeout=30)
exit_with_result()
