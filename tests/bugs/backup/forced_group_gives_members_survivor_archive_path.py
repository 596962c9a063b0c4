"""After `force-new-group`, new members have no archive of their own, although the setting was relative.

Trigger: "Lost majority" with a log_archive_directory inside the data directory. With --control a node joins
the original group.
Cause: ChooseArchivePath (src/cli/force_new_group_command.cc) stores an absolute path inside the survivor's
data directory. `init --join` copies it, and CreateArchiveIfInsideNode ignores an absolute path.
"""
import shutil
import signal

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_command, wait_until
from restores_support import create_tables, insert_payments

with open_group(1, ["log_archive_directory=archive", "log_archive_interval_ms=100"]) as group:
    survivor = group.nodes[0]
    create_tables(group)
    if not IS_CONTROL:
        survivor.stop_server(signal.SIGTERM)
        run_command("force-new-group", "--data-dir", survivor.directory, "--confirm")
        shutil.copy(survivor.directory / "group.pem", group.credentials_path)
        survivor.start_server()
        group.wait_for_nodes([survivor])
    group.settings.remove("log_archive_directory=archive")
    member = group.create_node()
    member.initialize_joining_node([survivor])
    member.start_server()
    group.wait_for_nodes([member])
    insert_payments(group, 10)
    print([line for line in (member.directory / "tallydb.toml").read_text().split("\n") if "archive" in line])
    check_equal("the new member archives inside its data directory",
                bool(wait_until(lambda: list(member.directory.glob("archive/**/*.entries")), 5)), True)
exit_with_result()
