# flags: open
"""`restore` ignores the record of `force-new-group` if the founder joined after the newest backup, and the shared archive ends before that backup.

During an outage of the archive's volume, a backup goes to a separate repository and a node is replaced. The majority is then lost. The operator mounts
the archive, as the command's hint says, and forces a new group from the replacement. The restore of the old repository exits with 0 and no warning, with
the state of that backup.

Promise O101: after `force-new-group`, `restore` from the old repository fails and names the new one, unless the old group has since removed that member and taken a backup.
Cause: ArchiveSet::HasGroupContinued (src/backup/archive_set.cc) takes a backup that omits the founder and ends after the archive for a later one. It does not
require that the backup ends after the fork's `change_index`.
--control forces the group from a survivor that the backup lists.
"""
import signal
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

with open_operated_group("log_archive_directory={root}/archive", "log_archive_interval_ms=100") as group:
    archive, unmounted, repository = (group.root / name for name in ("archive", "unmounted", "repository"))
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    primary = group.get_primary()
    failed_node, lost_node, other_survivor = (node for node in group.nodes if node is not primary)
    time.sleep(1.5)
    archive.rename(unmounted)
    group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", repository)

    failed_node.stop_server()
    replacement = group.create_node()
    replacement.initialize_joining_node([primary], "--non-voter")
    replacement.start_server()
    run_tallydb("member", "replace", "--data-dir", replacement.directory, "--member", failed_node.peer_address)
    group.execute_sql("INSERT INTO payments DEFAULT VALUES", [primary])
    time.sleep(0.5)
    for node in (primary, lost_node):
        node.stop_server()
    for node in (replacement, other_survivor):
        node.stop_server(signal.SIGTERM)

    unmounted.rename(archive)
    founder = other_survivor if IS_CONTROL else replacement
    print(run_tallydb("force-new-group", "--data-dir", founder.directory, "--confirm").output)
    founder.start_server()
    for _ in range(8):
        group.execute_sql("INSERT INTO payments DEFAULT VALUES", [founder])

    result, restored_node = group.restore_node(repository)
    print("restore exits with", result.returncode, result.output)
    exit_with_verdict(restored_node and f"restore exits with 0, and has {group.execute_sql('SELECT count(*) FROM payments', [restored_node])[0][0]} of 10 payments")
