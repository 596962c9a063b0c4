"""`log dump --repository --from-time` omits the transactions of a damaged archive file at the start of
the range, and exits with 0.

ResolveDumpRange in src/cli/archive_dump.cc takes the range from EntryFiles::VisitTimeRanges, which skips a damaged file, and
does not check that the entries next to the range are present, as ResolveTargetTime does. --control damages no file."""
import datetime
import json
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command, wait_until
from backup_support import IS_CONTROL

with open_group(15600, 1, ["memory_budget_mb=256", "log_archive_directory={root}/repository"]) as group:
    repository = group.root / "repository"
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY)")
    run_command("backup", "--dir", group.directory, "--repository", repository)
    for number in range(100):
        execute_sql(connection, "INSERT INTO payments VALUES (%s)", [number])
        time.sleep(0.05)
    wait_until(lambda: group.get_metrics(0)["log_archive_lag_entries"] == 0)
    path = sorted(repository.glob("archive/*/*.entries"))[-3]
    earliest_time, latest_time = map(int, path.stem.split("_")[-2:])
    first_time = datetime.datetime.fromtimestamp((earliest_time + latest_time) / 2e6, datetime.timezone.utc).isoformat()

    def dump_payment_ids():
        result = run_command("log", "dump", "--json", "--dir", group.directory, "--repository", repository, "--from-time", first_time, check=False)
        return result.returncode, [int(row["values"]["id"]) for line in result.stdout.splitlines() for row in json.loads(line)["rows"]]

    _, expected_ids = dump_payment_ids()
    if not IS_CONTROL:
        content = path.read_bytes()
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    exit_code, ids = dump_payment_ids()
    print(f"exit_code={exit_code}, {len(ids)} of {len(expected_ids)} transactions")
    if exit_code == 0:
        check_equal("ids that a dump with exit code 0 omits", sorted(set(expected_ids) - set(ids)), [])
exit_with_result()
