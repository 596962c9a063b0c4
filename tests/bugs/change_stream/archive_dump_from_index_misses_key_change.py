# flags: long 0.2.0
"""`log dump --repository --from-index` exits with 0 across the removal of a primary key's scale by release 0.2.0,
although the backup has the earlier definition. The archive no longer has it.

Cause: DumpArchive (src/cli/archive_dump.cc) does not call LogFormatter::MarkKeysUnknown. --control keeps the scale.
"""
from key_change_support import check_dump_reports_change, create_prices, remove_scale_and_delete
from recovery_support import exit_with_result, open_group, run_command
from restores_support import wait_for_archives

with open_group(0, ["log_archive_directory=archive", "log_archive_interval_ms=100"]) as group:
    node, put_index = create_prices(group)
    repository = node.directory / "archive"
    wait_for_archives([node])
    earlier_paths = list(repository.glob("archive/*/*.entries"))
    run_command("backup", "--data-dir", node.directory, "--repository", repository, executable=node.executable)
    remove_scale_and_delete(group)
    wait_for_archives([node])
    node.stop_server()
    for path in earlier_paths:
        path.unlink()
    check_dump_reports_change("--repository", repository, "--from-index", put_index + 1)
exit_with_result()
