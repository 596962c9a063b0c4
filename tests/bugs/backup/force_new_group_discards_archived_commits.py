# flags: open
"""One lagging survivor of four remains, and the shared archive has every acknowledged commit. `force-new-group` reads the archive's last
index, but prints only where the survivor's log ends. With --confirm it exits with 0, and the new group has 1 of 10 payments.
From then on `restore` refuses the old repository, and names the new one, which lacks them too.

Promise: O55 and O8. The limit of O55 admits a loss with one survivor, but this one is avoidable, and the runbook does not mention it.
Cause: InspectAndForce (src/cli/force_new_group_command.cc) never compares the log with the archive; WriteForkRecord
(repository_creation.cc) reads FindLastIndex only to store it. A refusal, a warning with that index, or a replay would pass.
--control lets the survivor receive every commit.
"""
import re
import tempfile
import time
from pathlib import Path

from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_server, run_tallydb, try_tallydb, wait_until

with tempfile.TemporaryDirectory() as directory, open_group(4, log_archive_directory=f"{directory}/repository") as database:
    group, repository = database.server, Path(directory) / "repository"
    database.execute_sql("CREATE TABLE payments (id int); INSERT INTO payments VALUES (1)")
    run_tallydb("backup", "--dir", group.directory, "--repository", repository)
    group.wait_for_replicas()
    survivor = group.get_replicas()[0]
    if not IS_CONTROL:
        survivor.stop()
    for payment_id in range(2, 11):
        database.execute_sql(f"INSERT INTO payments VALUES ({payment_id})")
    time.sleep(3)  # The default log_archive_interval_ms has passed.
    group.kill()

    results = [try_tallydb("force-new-group", "--data-dir", survivor.data_directory, *options) for options in ([], ["--confirm"])]
    has_warning = any(re.search(r"(?i)archive.*index|index.*archive", result.output) for result in results)
    if results[1].returncode == 0 and not has_warning:
        with run_server(survivor.data_directory):
            check_equal("payments of the new group", wait_until(lambda: database.execute_sql("SELECT count(*) FROM payments")), [(10,)])
        try_tallydb("restore", "--repository", repository, "--data-dir", Path(directory) / "restored")
exit_with_result()
