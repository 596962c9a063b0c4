# flags: open
"""`restore` exits with 0 and no warning without the commits that a voter has archived, if that voter registered its archive as a non-voter.

While the group's archive is unmounted, a node joins as in the runbook "Copy in another region", with a repository of its own and a backup
into it. It then replaces a failed voter, as in "Replace a node". After the loss of all nodes, both repositories are available. The restore
of the first one ends before the outage. A node that joins as a voter is not affected: it waits, and `backup` exits with 1.

Promises O94 (`restore` omits no archive) and O99 (it fails if it cannot read the archive of a voter).
Cause: IsListedByBackups (src/backup/archive_registry.cc) marks the first archive of a non-voter as reachable although another repository's
latest backup omits it. The row stays reachable after the promotion, so no node ever writes a successor file for it
(LogArchiver::Worker::UpdateRegistrations in src/backup/log_archiver.cc), not even after the first repository has returned.
--control mounts the first repository until the new node has registered its archive.
"""
import signal
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until

with open_operated_group("log_archive_directory={root}/first", "log_archive_interval_ms=100") as group:
    first, second, unmounted = (group.root / name for name in ("first", "second", "unmounted"))
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY); INSERT INTO payments DEFAULT VALUES")
    primary = group.get_primary()
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", first)
    time.sleep(1.5)
    if not IS_CONTROL:
        first.rename(unmounted)

    group.settings = [setting.replace(str(first), str(second)) for setting in group.settings]
    new_node = group.create_node()
    new_node.initialize_joining_node([primary], "--non-voter")
    run_tallydb("repository", "create", "--data-dir", new_node.directory, "--repository", second)
    new_node.start_server()
    group.wait_for_nodes([new_node])
    time.sleep(1.5)
    print("backup exits with", run_tallydb("backup", "--data-dir", new_node.directory, "--repository", second, check=False).returncode)
    if IS_CONTROL:
        first.rename(unmounted)

    failed_node = next(node for node in group.nodes if node is not primary)
    failed_node.stop_server()
    if run_tallydb("member", "replace", "--data-dir", new_node.directory, "--member", failed_node.peer_address, check=False).returncode != 0:
        exit_with_verdict("")
    for _ in range(9):
        group.execute_sql("INSERT INTO payments DEFAULT VALUES", [primary])
    time.sleep(0.5)
    if not wait_until(lambda: new_node.get_metrics()["log_archive_lag_entries"] == 0, 5):
        require_result("no restore would find the new archive" in new_node.log_path.read_text(), "the new voter does not archive")
        exit_with_verdict("")
    for node in [*group.nodes, new_node]:
        node.stop_server(signal.SIGKILL)
    unmounted.rename(first)

    result, restored_node = group.restore_node(first)
    print("restore exits with", result.returncode, result.output)
    payment_count = restored_node and group.execute_sql("SELECT count(*) FROM payments", [restored_node])[0][0]
    exit_with_verdict(restored_node and payment_count != 10 and f"restore exits with 0, and has {payment_count} of 10 archived payments")
