# flags: long
"""After the documented return to a volume snapshot, `force-new-group` refuses a survivor that has every commit, because of the repository that was moved aside.

Its hint recommends `tallydb restore` of that repository's commits, which the group has abandoned.

Promise (backup.md, "Later commits"): "A history that the group had abandoned earlier does not count".
Cause: ListLaterIndexes (src/cli/survivor_repositories.cc, since 9a72436b) counts each history with a higher epoch, regardless of its time and of its
diverged_index record. The abandoned history has a higher epoch if it had more elections after the snapshot than the current one.
--control omits those elections.
"""
import signal
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb


def restart_nodes(change_node=lambda node: None):
    for node in group.nodes:
        node.stop_server(signal.SIGINT)
    for node in group.nodes:
        change_node(node)
        node.start_server()
    group.connect().close()


with open_operated_group("log_archive_directory={root}/repository", "log_archive_interval_ms=100") as group:
    repository, snapshots = group.root / "repository", {}
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (history text)")
    run_tallydb("backup", "--data-dir", group.get_primary().directory, "--repository", repository)
    restart_nodes(lambda node: snapshots.update({node: node.copy_directory()}))
    for node in [] if IS_CONTROL else 2 * group.nodes:
        group.wait_for_nodes()
        run_tallydb("promote", "--data-dir", node.directory, check=False)
    group.execute_sql("INSERT INTO payments VALUES ('abandoned')")
    time.sleep(1)
    restart_nodes(lambda node: node.restore_directory(snapshots[node]))
    time.sleep(2)
    repository.rename(group.root / "repository.abandoned")
    print(run_tallydb("backup", "--data-dir", group.get_primary().directory, "--repository", repository, "--create").output)
    for _ in range(30):
        group.execute_sql("INSERT INTO payments VALUES ('current')")
    time.sleep(2)
    survivor = group.get_primary()
    group.kill_nodes()
    result = run_tallydb("force-new-group", "--data-dir", survivor.directory, "--confirm", check=False)
    exit_with_verdict(result.returncode != 0 and f"force-new-group refuses the former primary: {result.output}")
