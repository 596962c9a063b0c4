"""The majority is lost together with the server of the shared archive, whose mount hangs. `force-new-group
--archive NEW` then hangs too, although the option replaces that archive. Release 0.2.0 completes.

Cause: RecordForcedGroup (src/cli/repository_creation.cc) opens the old archive without a timeout.
--control leaves the file system of the old archive running.
"""
import signal
import subprocess

from recovery_support import EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group
from support.power_loss_disk import PowerLossDisk
from restores_support import configure_archive, create_tables, wait_for_archives

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    survivor, disk = group.nodes[0], PowerLossDisk(group.root / "volume")
    try:
        configure_archive(group, survivor, group.root / "volume" / "archive")
        create_tables(group)
        wait_for_archives([survivor])
        for node in group.nodes:
            node.stop_server(signal.SIGTERM)
        if not IS_CONTROL:
            disk.process.send_signal(signal.SIGSTOP)
        command = subprocess.Popen([EXECUTABLE, "force-new-group", "--data-dir", survivor.directory,
                                    "--confirm", "--archive", group.root / "new"], stdout=subprocess.DEVNULL)
        try:
            exit_code = command.wait(15)
        except subprocess.TimeoutExpired:
            exit_code = "still running after 15 s"
        disk.process.send_signal(signal.SIGCONT)
        command.wait(30)
        check_equal("exit code of force-new-group", exit_code, 0)
    finally:
        disk.process.send_signal(signal.SIGCONT)
        disk.process.communicate(timeout=30)
exit_with_result()
