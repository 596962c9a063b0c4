# flags: long
"""The newest file of the archive is lost. `restore` reports the missing commits, but `force-new-group` on a lagging survivor exits with 0 without them.

Promise (runbooks.md, "Lost majority"): if a repository has later commits that the command cannot append, it refuses.
Cause: ListLaterIndexes (src/cli/survivor_repositories.cc) ignores archived_index of the progress records, which FindEndIndex uses for `restore`.
--control keeps the file.
"""
import signal
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

with open_operated_group("log_archive_directory={root}/repository", "log_archive_interval_ms=100") as group:
    repository = group.root / "repository"
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    primary = group.get_primary()
    survivor = next(node for node in group.nodes if node is not primary)
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", repository)
    survivor.stop_server(signal.SIGTERM)
    group.execute_sql("INSERT INTO payments SELECT generate_series(1, 10)")
    time.sleep(2.5)
    group.kill_nodes()
    if not IS_CONTROL:
        max(repository.glob("archive/*/*.entries")).unlink()
    print("restore:", group.restore_node(repository)[0].output)
    result = run_tallydb("force-new-group", "--data-dir", survivor.directory, "--confirm", check=False)
    print(result.output)
    if result.returncode != 0:
        exit_with_verdict(None)
    survivor.start_server()
    [(payment_count,)] = group.execute_sql("SELECT count(*) FROM payments", [survivor])
    exit_with_verdict(payment_count != 10 and f"force-new-group exited with 0, and the group has {payment_count} of 10 archived payments")
