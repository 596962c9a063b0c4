"""After `repository expire`, the archiver accepts a group that has returned to an older volume snapshot, and `restore`
exits with 0 at the abandoned history.

Worker::AdoptEntries in src/backup/log_archiver.cc compares histories only where the archive has the entry that follows
the node's. After an expiry the archive starts above the snapshot's index, so the node writes its new history below the
old one, records no divergence, and purges its log. --control omits the expiry."""
import shutil
import signal
import time

from audit_support import (check_equal, execute_sql, exit_with_result, open_connection, open_group,
                           run_command, wait_until)
from backup_support import IS_CONTROL

with open_group(15600, 1, ["memory_budget_mb=256", "log_archive_directory={root}/repository", "log_archive_interval_ms=100"]) as group:
    repository, node_directory = group.root / "repository", group.get_node_directory(0)
    execute_sql(group.connect(), "CREATE TABLE payments (id int PRIMARY KEY, history text)")
    group.stop_node(0, signal.SIGTERM)
    shutil.copytree(node_directory, group.root / "snapshot")
    group.start_node(0)
    connection = group.connect()
    for number in range(200):
        execute_sql(connection, "INSERT INTO payments VALUES (%s, 'abandoned')", [number])
        time.sleep(0.01)
    run_command("backup", "--dir", group.directory, "--repository", repository)
    time.sleep(1.5)
    if not IS_CONTROL:
        print(run_command("repository", "expire", "--repository", repository, "--keep", 1).stdout, end="")
    group.stop_node(0, signal.SIGTERM)
    shutil.rmtree(node_directory)
    shutil.copytree(group.root / "snapshot", node_directory)
    group.confirm_node(0)
    group.start_node(0)
    connection = group.connect()
    for number in range(20):
        execute_sql(connection, "INSERT INTO payments VALUES (%s, 'current')", [number])
    time.sleep(3)
    print({name: value for name, value in group.get_metrics(0).items() if "archive" in name})
    check_equal("the archiver refuses the repository", "cannot archive" in (group.directory / "node0.log").read_text(), True)
    group.stop_node(0, signal.SIGTERM)
    print("repository verify:", run_command("repository", "verify", "--repository", repository, check=False).stdout.strip())
    result = run_command("restore", "--repository", repository, "--data-dir", group.root / "restored", "--port", group.base_port + 100,
                         "--set", "memory_budget_mb=256", check=False)
    print("restore:", result.returncode, result.stderr.strip())
    if result.returncode == 0:
        group.start_process(["server", "--data-dir", group.root / "restored"], group.root / "restored.log")
        restored = wait_until(lambda: open_connection([group.base_port + 100], group.password, "read-write"))
        check_equal("rows after a restore with exit code 0", execute_sql(restored, "SELECT history, count(*) FROM payments GROUP BY 1"), [("current", 20)])
exit_with_result()
