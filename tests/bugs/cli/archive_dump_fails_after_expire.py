"""After a backup under load and `repository expire --keep 1`, `log dump --repository` without a target fails for every range.

DumpArchive in src/cli/archive_dump.cc reads the archive from the backup's checkpoint_index + 1, but ExpireBackups keeps it only
from the backup's end index. The entries between the two are in the backup's own files, which the dump does not read.
--control omits the expiry."""
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command
from backup_support import IS_CONTROL

with open_group(15600, 1, ["memory_budget_mb=256", "log_archive_directory={root}/repository", "log_archive_interval_ms=10"]) as group:
    repository = group.root / "repository"
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id bigserial PRIMARY KEY)")
    is_stopped = threading.Event()

    def insert_payments():
        while not is_stopped.is_set():
            execute_sql(connection, "INSERT INTO payments DEFAULT VALUES")

    writer = threading.Thread(target=insert_payments)
    writer.start()
    try:
        for attempt in range(15):
            run_command("backup", "--dir", group.directory, "--repository", repository)
            time.sleep(0.3)
            if not IS_CONTROL:
                run_command("repository", "expire", "--repository", repository, "--keep", 1)
            result = run_command("log", "dump", "--repository", repository, check=False)
            if result.returncode != 0:
                break
    finally:
        is_stopped.set()
        writer.join()
    print(run_command("repository", "verify", "--repository", repository).stdout, end="")
    check_equal(f"error of the dump after backup {attempt + 1}", result.stderr.strip() if result.returncode else None, None)
exit_with_result()
