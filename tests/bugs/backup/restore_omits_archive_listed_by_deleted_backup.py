"""After `rm -r` of the newest backup, `restore` exits with 0 and omits every archived commit.

The repository is on a backup host that the nodes cannot write, as in the runbook "Daily backup". The operator takes a backup, enables
the archive, and takes a second backup. A file of the second one is then damaged, so `restore` fails. The operator deletes that backup,
because `restore` has no option that selects an earlier one. The first backup and the archive are intact, and hold all ten payments.

Promises O18 (`rm -r` of one directory in backups/ is safe), O11 (`restore` returns the newest state) and O94 (it omits no archive).
Cause: IsListedByBackups (src/backup/archive_registry.cc) makes an archive reachable through the list in the newest backup, and no file
outside that backup's directory names it. PlanRestore (src/backup/restore.cc) then reads the complete list of the older backup, which is empty.
--control keeps the second backup intact.
"""
import shutil
import signal
import subprocess

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until

with open_operated_group() as group:
    backup_host, empty_directory, archive = group.root / "backup_host", group.root / "empty", group.root / "archive"
    backup_host.mkdir()
    empty_directory.mkdir()
    repository = backup_host / "repository"
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")

    def take_backup():
        run_tallydb("backup", "--peer", group.nodes[0].peer_address, "--credentials", group.credentials_path, "--repository", repository)

    take_backup()
    run_tallydb("repository", "create", "--data-dir", group.nodes[0].directory, "--repository", archive)
    for node in group.nodes:
        node.stop_server(signal.SIGTERM)
        node.update_settings(log_archive_directory=str(archive), log_archive_interval_ms=100)
        node.command_prefix = ["unshare", "--mount", "sh", "-c", f'mount --bind {empty_directory} {backup_host} && exec "$@"', "sh"]
        node.start_server()
        group.wait_for_nodes([node])
    take_backup()
    for payment_id in range(2, 11):
        group.execute_sql(f"INSERT INTO payments VALUES ({payment_id})")
    primary = group.get_primary()
    require_result(wait_until(lambda: primary.get_metrics()["log_archive_lag_entries"] == 0), "the archive lags")
    group.kill_nodes()

    if not IS_CONTROL:
        newest_backup = max((repository / "backups").glob("0*"))
        subprocess.run(["truncate", "--size=-1", next(newest_backup.glob("engine/MANIFEST*"))], check=True)
        require_result(group.restore_node(repository)[1] is None, "the damaged backup was restored")
        shutil.rmtree(newest_backup)
        print("repository verify:", run_tallydb("repository", "verify", "--repository", repository, check=False).output)
        named = require_result(group.restore_node(repository, "--archive", archive)[1], "no restore with --archive")
        require_result(named.query_rows("SELECT count(*) FROM payments") == [(10,)], "the archive lacks payments")
    result, restored = group.restore_node(repository)
    print(result.output)
    payment_count = restored and restored.query_rows("SELECT count(*) FROM payments")[0][0]
    exit_with_verdict(restored and payment_count != 10 and f"restore exited with 0, and has {payment_count} of 10 archived payments")
