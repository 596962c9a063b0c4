"""`restore --to-index` reads an index with leading zeros as octal, restores an earlier state, and exits with 0.

The repository names its backups and archive files by zero-padded decimal indexes, so an operator can copy one from `ls` or from the
output of `backup`. CLI11 converts integers with base 0; see RegisterRestoreCommand in src/cli/restore_command.cc.
--control removes the leading zeros."""
import json
import signal
from pathlib import Path

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command
from backup_support import IS_CONTROL, query_restored_copy

with open_group(15600, 1, ["memory_budget_mb=256", "log_archive_directory={root}/repository"]) as group:
    repository = group.root / "repository"
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY)")
    run_command("backup", "--dir", group.directory, "--repository", repository)
    for number in range(1, 1001):
        execute_sql(connection, "INSERT INTO payments VALUES (%s)", [number])
        if execute_sql(connection, "SELECT tallydb_applied_index()")[0][0] >= 1000:
            break
    name = Path(json.loads(run_command("backup", "--json", "--dir", group.directory, "--repository", repository).stdout)["path"]).name
    group.stop_node(0, signal.SIGTERM)
    index_text = name.lstrip("0") if IS_CONTROL else name
    if (rows := query_restored_copy(group, repository, "SELECT count(*) FROM payments", "--to-index", index_text)) is not None:
        check_equal(f"payments after --to-index {index_text}", rows, [(number,)])
exit_with_result()
