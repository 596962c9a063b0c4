"""Functions that the scripts about archives and repositories share."""
import json
import signal
import time

from recovery_support import execute_sql, require_result, run_command, wait_until

COUNT_QUERY = "SELECT count(*) FROM payments"
PURGE_SETTINGS = ["log_segment_size_mb=1", "log_retention_seconds=1"]


def create_tables(group):
    group.commit_sql("CREATE TABLE payments (id serial PRIMARY KEY); CREATE TABLE padding (payload text)")


def insert_payments(group, row_count, nodes=None):
    connection = group.connect(nodes)
    for _ in range(row_count):
        execute_sql(connection, "INSERT INTO payments DEFAULT VALUES")
    connection.close()


def insert_padding(group, size_mb):
    """Writes about size_mb of log in entries of 256 KiB."""
    for _ in range(4 * size_mb):
        group.commit_sql("""INSERT INTO padding SELECT string_agg(md5(random()::text), '')
            FROM generate_series(1, 8192)""")


def configure_archive(group, node, path, *key_options, **settings):
    run_command("repository", "create", "--data-dir", node.directory, "--repository", path, *key_options)
    node.stop_server(signal.SIGTERM)
    node.update_settings(log_archive_directory=str(path), **settings)
    if not all(other.is_running() for other in group.nodes if other is not node):
        node.confirm_directory()
    node.start_server()
    group.wait_for_nodes([node])


def get_archive_metrics(node):
    """Returns the lag and the gap in entries."""
    metrics = node.get_metrics()
    return metrics["log_archive_lag_entries"], metrics["log_archive_gap_entries"]


def wait_for_archives(nodes):
    time.sleep(0.3)  # A replica learns the commit index from the next heartbeat.
    for node in nodes:
        require_result(wait_until(lambda: get_archive_metrics(node)[0] == 0),
                       f"node{node.index} does not archive its log")


def wait_for_progress_records(nodes, repository):
    """Waits until all nodes that share repository have stored their archived index, up to a second later."""
    wait_for_archives(nodes)
    start_time = time.time()

    def count_current_records():
        return sum(path.stat().st_mtime > start_time for path in repository.glob("archive/*.progress"))

    require_result(wait_until(lambda: count_current_records() == len(nodes)), "a progress record is outdated")


def wait_for_archive_or_refusal(node, archive):
    """Returns False if node reports that no restore would find archive, and has written no entry there."""
    def is_refused():
        return "no restore would find the new archive" in node.log_path.read_text()

    time.sleep(0.3)  # As in wait_for_archives.
    require_result(wait_until(lambda: is_refused() or get_archive_metrics(node)[0] == 0),
                   f"node{node.index} neither archives its log nor refuses")
    return not is_refused() or any(archive.glob("archive/*/*.entries"))


def take_backup(node, repository, *options):
    return json.loads(run_command("backup", "--data-dir", node.directory, "--repository", repository,
                                  "--json", *options).stdout)
