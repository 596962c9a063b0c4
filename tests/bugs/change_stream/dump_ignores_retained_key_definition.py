# flags: long 0.2.0
"""A dump without --follow exits with 0 across the removal of a primary key's scale by release 0.2.0, if the engine
or the backup has only the later definition. The log and the archive have the earlier one, before --from-index.

Cause: only the follower searches the earlier entries. --control keeps the scale.
"""
import signal

from key_change_support import check_dump_reports_change, create_prices, remove_scale_and_delete
from recovery_support import check_equal, exit_with_result, open_group, run_command
from restores_support import wait_for_archives

with open_group(0, ["log_archive_directory=archive", "log_archive_interval_ms=100"]) as group:
    node, put_index = create_prices(group)
    repository = node.directory / "archive"
    remove_scale_and_delete(group)
    [(delete_index,)] = group.commit_sql("SELECT tallydb_applied_index()")
    group.commit_sql("ALTER TABLE prices ADD note text")
    run_command("backup", "--data-dir", node.directory, "--repository", repository, executable=node.executable)
    wait_for_archives([node])
    node.stop_server(signal.SIGTERM)
    for source in (["--data-dir", node.directory], ["--repository", repository]):
        check_dump_reports_change(*source, "--from-index", put_index + 1)
        check_equal("exit code of a dump that starts after the change",
                    run_command("log", "dump", *source, "--from-index", delete_index, check=False).returncode, 0)
exit_with_result()
