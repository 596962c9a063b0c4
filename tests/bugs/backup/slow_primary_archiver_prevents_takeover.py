# flags: long
"""No replica archives while the primary archives slowly, so the archive's lag grows without a bound.

Trigger: each archive file of the primary takes 2.5 s (a slow link to the shared directory; 4 MiB per file),
the replicas' access is fast, and the log grows by 4 MB/s. With --control a file takes 8 s, over 5 intervals.
Cause: Worker::CopyMissingEntries (src/backup/log_archiver.cc) resets stalled_round_count_ whenever any file
is adopted, however old the missing entries are. TallyDbArchiveStalled also needs an unchanged index.
"""
import json
import time

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group,
                              query_restored_copy, require_result)
from support.power_loss_disk import PowerLossDisk
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_padding, insert_payments,
                              take_backup, wait_for_archives)

DURATION_SECONDS = 30
MAXIMUM_AGE_SECONDS = 10  # Twice the five intervals of backup.md.

with open_group(3) as group:
    nodes = list(group.nodes)
    disk = PowerLossDisk(group.root / "volume")
    try:
        repository = group.root / "volume/repository"
        for node in nodes:
            configure_archive(group, node, repository)
        create_tables(group)
        primary = group.find_primary()
        take_backup(primary, repository)
        wait_for_archives(nodes)
        node_id = group.get_primary_report(primary)["node_id"]
        disk.send_command("add_rule", pattern=f"*-{node_id}_*", operations=["sync"],
                          action="delay", delay_ms=8000 if IS_CONTROL else 2500)
        start_time, commit_times, archived_indexes = time.monotonic(), [], set()
        while time.monotonic() < start_time + DURATION_SECONDS:
            insert_padding(group, 1)
            insert_payments(group, 1)
            commit_times.append(time.monotonic())
            archived_indexes.add(primary.get_metrics()["log_archived_index"])
            time.sleep(max(0, start_time + len(commit_times) / 4 - time.monotonic()))
        require_result(group.find_primary() is primary, "the primary has changed")
        for node in nodes:
            node.process.kill()
        for node in nodes:
            node.stop_server()
        print("values of log_archived_index:", json.dumps(sorted(archived_indexes)))
        row_count = require_result(query_restored_copy(group, repository, COUNT_QUERY), "no restore")[0][0]
        ages = [commit_times[-1] - commit_time for commit_time in commit_times[row_count:]]
        print(f"restored {row_count} of {len(commit_times)} payments; {max(ages, default=0):.1f} s are lost")
        check_equal(f"lost payments older than {MAXIMUM_AGE_SECONDS} s",
                    sum(age > MAXIMUM_AGE_SECONDS for age in ages), 0)
    finally:
        for node in nodes:
            node.stop_server()
        disk.process.communicate(timeout=30)
exit_with_result()
