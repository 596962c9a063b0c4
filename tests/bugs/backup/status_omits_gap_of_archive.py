# flags: long
"""The only node skips a damaged entry that it has not archived. No restore reaches any later commit, but `status` reports no archive error.

Only the node's log and the metric log_archive_gap_entries show the gap, until the next backup.

Promise (backup.md): `status` and `fleet status` name each node that does not archive, with the cause.
Cause: Worker::DescribeStall (src/backup/log_archiver.cc) ignores skipped_index_ and gap_entry_count, and MeasureGap returns no error.
--control omits the damage.
"""
import signal
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb

MARKER = "payload-of-the-damaged-entry"


def damage_entry():
    for path in (node.directory / "log").iterdir():
        if path.is_file() and (offset := path.read_bytes().find(MARKER.encode())) >= 0:
            with open(path, "r+b") as file:
                file.seek(offset)
                return file.write(b"X")


with open_operated_group("log_archive_directory={root}/repository", "log_archive_interval_ms=100") as group:
    repository = group.root / "repository"
    group.found_group(1)
    [node] = group.nodes
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY); CREATE TABLE padding (payload text)")
    run_tallydb("backup", "--data-dir", node.directory, "--repository", repository)
    repository.rename(group.root / "unmounted")
    group.execute_sql(f"INSERT INTO padding VALUES ('{MARKER}')")
    for _ in range(40):
        group.execute_sql("INSERT INTO padding SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 8192)")
    node.stop_server(signal.SIGTERM)
    node.start_server()
    group.wait_for_nodes()
    require_result(IS_CONTROL or damage_entry(), "no segment has the marker")
    (group.root / "unmounted").rename(repository)
    for _ in range(10):
        group.execute_sql("INSERT INTO payments DEFAULT VALUES")
        time.sleep(1)
    output = run_tallydb("status", "--data-dir", node.directory, check=False).output
    print(output, {name: value for name, value in node.get_metrics().items() if "archive" in name})
    result, restored_node = group.restore_node(repository)
    exit_with_verdict(not restored_node and "archive" not in output and f"status does not mention the archive, but restore fails: {result.output}")
