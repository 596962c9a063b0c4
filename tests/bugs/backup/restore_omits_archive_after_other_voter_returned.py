# flags: open
"""`restore` exits with 0 and no warning although a voter's archive is absent, if only the successor file of another voter names it, and that voter has returned.

One voter moves to a second archive, and a replacement inherits that setting from it. The first voter then returns to the first archive. During an outage of that
one, only the replacement archives the commits. Its archive is not mounted for the restore, which ends before the outage.

Promise O99: without a target, `restore` fails if a voter's archive is absent.
Cause: IsDirectoryReachable (src/backup/archive_registry.cc) accepts the replacement's archive without a successor file of its own, because a voter uses that directory.
ArchiveSet::AddSuccessors (src/backup/archive_set.cc) ignores that voter's file after its return.
--control omits the return.
"""
import signal
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until

with open_operated_group("log_archive_directory={root}/first", "log_archive_interval_ms=100") as group:
    first, second = group.root / "first", group.root / "second"

    def change_archive(node, path):
        node.stop_server(signal.SIGTERM)
        node.update_settings(log_archive_directory=str(path))
        node.start_server()
        group.wait_for_nodes([node])
        time.sleep(1.5)

    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    primary = group.get_primary()
    moved_node, replaced_node, _ = (node for node in group.nodes if node is not primary)
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", first)
    run_tallydb("repository", "create", "--data-dir", moved_node.directory, "--repository", second)
    change_archive(moved_node, second)

    group.settings = []
    replacement = group.create_node()
    replacement.initialize_joining_node([moved_node], "--non-voter")
    replacement.start_server()
    run_tallydb("member", "replace", "--data-dir", replacement.directory, "--member", replaced_node.peer_address)
    replaced_node.stop_server(signal.SIGTERM)
    time.sleep(1.5)
    if not IS_CONTROL:
        change_archive(moved_node, first)
    group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    time.sleep(2)

    first.rename(group.root / "unmounted-first")
    for _ in range(9):
        group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    time.sleep(0.5)
    require_result(wait_until(lambda: replacement.get_metrics()["log_archive_lag_entries"] == 0), "the replacement does not archive")
    group.kill_nodes()
    (group.root / "unmounted-first").rename(first)
    second.rename(group.root / "unmounted-second")

    result, restored_node = group.restore_node(first)
    print("restore exits with", result.returncode, result.output)
    exit_with_verdict(restored_node and f"restore exits with 0, and has {group.execute_sql('SELECT count(*) FROM payments', [restored_node])[0][0]} of 10 archived payments")
