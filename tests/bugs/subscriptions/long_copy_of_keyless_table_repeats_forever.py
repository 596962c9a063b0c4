# flags: long
"""A subscription copies a large table without a key from a busy group on another address. Each attempt receives all rows, is aborted during
its commit, and starts again. No fault occurs, and the subscription never reaches `streaming`.

Promise (S155, S157): a subscription copies the rows; a table without a key is copied in one transaction.
Cause: no change is applied during that copy, so StreamReceiver stops reading, and the source's TCP_USER_TIMEOUT (client_timeout_seconds)
ends the stream. CopyRound::WaitForWorkers then takes 5 s without a received row for a stalled source, although the worker is committing.
client_timeout_seconds is 3 to keep the test short; with the default, the copy must take over 60 s. --control omits the source's writer.
"""
import contextlib
import subprocess
import sys
import tempfile
import threading
import time
import types
from pathlib import Path

from migration_support import EXECUTABLE, IS_CONTROL, Database, check_equal, exit_with_result, open_group, wait_until
from support.server_node import PASSWORD, ServerNode

HOST, BATCH_ROW_COUNT = "10.77.0.1", 500_000
USES_DEFAULTS = "--default-timeout" in sys.argv
BATCH_COUNT = 50 if USES_DEFAULTS else 8


def start_source(root):
    """A node sets TCP_USER_TIMEOUT only for a client that is not on loopback."""
    subprocess.run(["ip", "address", "add", f"{HOST}/32", "dev", "lo"], check=True)
    (root / "password").write_text(PASSWORD)
    settings = ["memory_budget_mb=256", "sql_thread_count=2", "tls_mode=off", *["client_timeout_seconds=3"] * (not USES_DEFAULTS)]
    node = ServerNode(types.SimpleNamespace(root=root, settings=settings), 0)
    node.host, node.executable = HOST, EXECUTABLE
    node.initialize_directory("--password-file", root / "password")
    node.start_server()
    options = {"host": HOST, "port": node.sql_port, "user": "tallydb", "password": PASSWORD, "dbname": "tallydb"}
    return Database(types.SimpleNamespace(get_connection_options=lambda: options)), node


def start_writer(database, statement, pause_seconds):
    def repeat_statement():
        with contextlib.suppress(Exception), database.connect() as connection:
            while True:
                connection.execute(statement)
                time.sleep(pause_seconds)
    threading.Thread(target=repeat_statement, daemon=True).start()


with tempfile.TemporaryDirectory() as directory, open_group(3) as target:
    source, source_node = start_source(Path(directory))
    assert wait_until(lambda: source.execute_sql("SELECT NOT pg_is_in_recovery()") == [(True,)]), "the source has not started"
    for side in (source, target):
        side.execute_sql("CREATE TABLE postings (id int, reference text); CREATE TABLE wallets (id int PRIMARY KEY, note text)")
    target.execute_sql("CREATE INDEX ON postings (reference); CREATE INDEX ON postings (reference, id); CREATE INDEX ON postings (id, reference)")
    for index in range(BATCH_COUNT):
        source.execute_sql(f"INSERT INTO postings SELECT i, md5(i::text) FROM generate_series({index * BATCH_ROW_COUNT + 1}, {(index + 1) * BATCH_ROW_COUNT}) i")
    source.execute_sql("INSERT INTO wallets VALUES (1, ''); CREATE PUBLICATION wallets FOR ALL TABLES")
    if not IS_CONTROL:
        start_writer(source, "UPDATE wallets SET note = repeat(md5(random()::text), 3000)", 0.03)
    target.execute_sql("CREATE TABLE counters AS SELECT 0 AS value")
    start_writer(target, "UPDATE counters SET value = value + 1", 0.002)  # The upload of a large transaction yields to small commits.
    target.execute_sql(f"CREATE SUBSCRIPTION wallets CONNECTION '{source.connection_string}' PUBLICATION wallets")
    copy_process_ids, start_time, last_status = set(), time.monotonic(), None

    def has_result():
        global last_status
        copy_process_ids.update(source.execute_sql("SELECT pid FROM pg_stat_activity WHERE query LIKE 'COPY%postings%'"))
        status = (len(copy_process_ids), *target.execute_sql("SELECT state, error_message FROM tallydb_subscriptions")[0])
        if status != last_status:
            print(f"{time.monotonic() - start_time:.0f} s: (copy count, state, error) = {status}", flush=True)
        last_status = status
        return status[1] == "streaming" or len(copy_process_ids) > 3

    assert wait_until(has_result, 900), "neither a result nor three repetitions within 900 s"
    check_equal("state after at most three copies", last_status[1], "streaming")
    source_node.stop_server()
exit_with_result()
