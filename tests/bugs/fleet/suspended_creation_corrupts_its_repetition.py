"""`fleet start --create` is suspended while it writes a group's only node. Its repetition succeeds, and the group commits. The first command
then continues, and corrupts the engine of the running node, which cannot restart with its commits.

Promise: an acknowledged commit survives a restart.
Cause: RemoveIncompleteNode (src/server/node_directory.cc) takes `creation-incomplete` for the remainder of a dead process, and
CreateNodeDirectory holds no lock. --control kills the first command instead.
"""
import contextlib
import signal
import tempfile
import time
from pathlib import Path

import psycopg2

from operator_support import IS_CONTROL, exit_with_verdict, run_tallydb, start_tallydb, wait_until


def execute_statement(root, statement):
    password = (root / "secrets/wallets.password").read_text().strip()
    with contextlib.closing(psycopg2.connect(host="127.0.0.1", port=16000, user="tallydb", password=password)) as connection:
        connection.autocommit = True
        cursor = connection.cursor()
        cursor.execute(statement)
        return cursor.fetchall()


def try_interleaving(root, file_name):
    """Suspends the first command when `file_name` exists. Returns a failure message or None."""
    (root / "fleet.toml").write_text("""data_directory = "nodes"\nsecrets_directory = "secrets"
        [settings]\nmemory_budget_mb = 128\nsql_thread_count = 1\nlog_segment_size_mb = 4
        [machines]\ndb1 = "127.0.0.1"\n[groups]\nwallets = { port = 16000, machines = ["db1"] }\n""")
    options = ["--topology", root / "fleet.toml", "--machine", "db1"]
    create_arguments = ["fleet", "start", "--create", "--allow-unarchived-group", *options]
    run_tallydb("fleet", "init", *options[:2])
    first = start_tallydb(*create_arguments)
    while not (root / "nodes/wallets@db1" / file_name).exists() and first.poll() is None:
        pass
    first.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    time.sleep(0.1)
    try:
        repetition = run_tallydb(*create_arguments, check=False)
        if repetition.returncode != 0:
            print(file_name, "the repetition is refused:", repetition.output)
            return None
        assert wait_until(lambda: execute_statement(root, "CREATE TABLE payments AS SELECT 1 AS id; TABLE payments"))
        first.send_signal(signal.SIGCONT)
        print(file_name, "exit code of the first command:", first.wait())
        run_tallydb("fleet", "stop", *options)
        restart = run_tallydb("fleet", "start", "--timeout", 5, *options, check=False)
        if wait_until(lambda: execute_statement(root, "TABLE payments"), timeout_seconds=5) != [(1,)]:
            return f"suspended at {file_name}, the commit is unreadable after a restart: {restart.output}"
    finally:
        first.kill()
        run_tallydb("fleet", "stop", *options, check=False)
    return None


failures = []
for name in ["log", "raft_state"]:
    with tempfile.TemporaryDirectory() as directory:
        failures.append(try_interleaving(Path(directory), name))
exit_with_verdict("\n".join(filter(None, failures)))
