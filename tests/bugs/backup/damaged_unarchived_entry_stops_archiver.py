# flags: long
"""One damaged log entry stops a node's archive and its purge permanently, even after a new backup.

Trigger: a replica with its own archive; a closed segment is damaged while that archive is unmounted.
Cause: Worker::CopyMissingEntries (src/backup/log_archiver.cc) reads only the local log and never skips an
entry, even below a newer backup. Maintenance::FindPurgeIndex purges only archived segments.
"""
import signal
import time

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              require_result, wait_until)
from restores_support import (COUNT_QUERY, PURGE_SETTINGS, configure_archive, create_tables,
                              get_archive_metrics, insert_padding, insert_payments, take_backup,
                              wait_for_archives)

MARKER = "payload-of-the-damaged-entry"


def damage_entry(node):
    for path in (node.directory / "log").iterdir():
        if path.is_file() and (offset := path.read_bytes().find(MARKER.encode())) >= 0:
            with open(path, "r+b") as file:
                file.seek(offset)
                return file.write(b"X")


with open_group(4, [*PURGE_SETTINGS, "log_archive_interval_ms=100"]) as group:
    node, repository, unmounted_path = group.nodes[3], group.root / "repository", group.root / "unmounted"
    configure_archive(group, node, repository)
    create_tables(group)
    wait_for_archives([node])
    take_backup(node, repository)
    insert_padding(group, 6)  # `backup` reads the 4 MiB after the previous backup, and would fail too.
    wait_for_archives([node])
    repository.rename(unmounted_path)
    group.commit_sql(f"INSERT INTO padding VALUES ('{MARKER}')")
    insert_padding(group, 3)
    time.sleep(0.5)
    node.stop_server(signal.SIGTERM)  # Syncs the engine, so that recovery does not need the entry.
    node.start_server()
    group.wait_for_nodes([node])
    if not IS_CONTROL:
        require_result(damage_entry(node), "no segment has the marker")
    unmounted_path.rename(repository)
    time.sleep(1)
    group.wait_for_nodes([node])
    take_backup(node, repository)
    insert_payments(group, 100)
    time.sleep(0.5)
    wait_until(lambda: get_archive_metrics(node)[0] == 0, 15)
    print("lag and gap:", get_archive_metrics(node), group.get_status_text(node), sep="\n")
    print(*[line for line in node.log_path.read_text().splitlines() if "AUDIT" not in line][-3:], sep="\n")
    check_equal("payments after the new backup",
                query_restored_copy(group, repository, COUNT_QUERY, "--archive", repository), [(100,)])
exit_with_result()
