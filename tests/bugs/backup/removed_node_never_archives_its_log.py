# flags: long
"""`member remove` leaves a permanent gap in a shared archive, although the old node still has the entries.

Trigger: the only voter is replaced by a seeded node while the archive is unavailable (with --no-outage:
within one log_archive_interval_ms). The control lets the old node archive before its removal.
Cause: Worker::RunRound (src/backup/log_archiver.cc) does nothing for the role kUnavailable, which a removed
node has, even in its last round. `member remove` does not wait for the old node's archive.
"""
import signal
import sys
import time

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              require_result, run_command, wait_until)
from restores_support import (COUNT_QUERY, PURGE_SETTINGS, configure_archive, create_tables,
                              get_archive_metrics, insert_padding, insert_payments, take_backup,
                              wait_for_archives)

HAS_OUTAGE = "--no-outage" not in sys.argv and not IS_CONTROL

with open_group(1, [*PURGE_SETTINGS, f"log_archive_interval_ms={100 if HAS_OUTAGE else 10000}"]) as group:
    old_node, repository, unmounted_path = group.nodes[0], group.root / "repository", group.root / "unmounted"
    create_tables(group)
    insert_padding(group, 3)
    require_result(wait_until(lambda: old_node.get_metrics()["log_purged_segments_total"] > 0), "no purge")
    configure_archive(group, old_node, repository)
    take_backup(old_node, repository)
    wait_for_archives([old_node])
    new_node = group.create_node()
    new_node.initialize_joining_node([old_node], "--non-voter")
    if HAS_OUTAGE:
        repository.rename(unmounted_path)
    insert_payments(group, 50)
    new_node.start_server()
    run_command("member", "add", "--data-dir", new_node.directory)
    if IS_CONTROL:
        wait_for_archives([old_node])
    group.promote_node(new_node)
    result = run_command("member", "remove", "--data-dir", new_node.directory,
                         "--member", old_node.peer_address, check=False)
    print("member remove:", result.returncode, result.stderr)
    insert_payments(group, 50)
    if HAS_OUTAGE:
        time.sleep(1)
        unmounted_path.rename(repository)
    wait_for_archives([new_node])
    time.sleep(2)
    print("lag and gap of the old and new node:", [get_archive_metrics(node) for node in group.nodes])
    old_node.stop_server(signal.SIGTERM)
    check_equal("restored payments", query_restored_copy(group, repository, COUNT_QUERY), [(100,)])
exit_with_result()
