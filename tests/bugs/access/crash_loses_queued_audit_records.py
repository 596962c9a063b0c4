"""A committed CREATE ROLE has no audit record if the node crashes while nothing reads its stderr.

Cause: the queue of src/base/audit_log.cc is in memory, and no statement waits for it.
--control reads stderr before the crash.
"""
import os
import pathlib
import re
import subprocess
import tempfile
import time

from access_support import IS_CONTROL, WORK_DIRECTORY, Session, execute_checked, exit_with_failures


def connect_to_node(data_directory):
    password = re.search(r"PGPASSWORD=(.*)", (data_directory / "client.env").read_text())[1]
    deadline = time.monotonic() + 60
    while True:
        try:
            return Session(f"host=127.0.0.1 port=4096 user=tallydb password={password} target_session_attrs=primary")
        except ConnectionError:
            assert time.monotonic() < deadline
            time.sleep(0.05)


with tempfile.TemporaryDirectory(dir=WORK_DIRECTORY) as directory:
    executable, node_directory = os.environ["TALLYDB"], pathlib.Path(directory) / "node"
    subprocess.run([executable, "init", "--data-dir", node_directory, "--host", "127.0.0.1", "--port", "4096",
                    "--set=memory_budget_mb=256", "--set=log_segment_size_mb=4"], check=True, capture_output=True)
    command, output = [executable, "server", "--data-dir", node_directory], ""
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
        try:
            session = connect_to_node(node_directory)
            execute_checked(session, "DROP ROLE IF EXISTS teller;" * 1000)  # The records fill the pipe.
            execute_checked(session, "CREATE ROLE teller SUPERUSER")
            execute_checked(session, "CREATE TABLE accounts AS SELECT 0 AS balance")  # The full pipe blocks no statement.
            execute_checked(connect_to_node(node_directory), "UPDATE accounts SET balance = balance + 1")
            while IS_CONTROL and "SUPERUSER" not in output:
                output = server.stderr.readline()
        finally:
            server.kill()
        output += server.stderr.read()
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
        try:
            assert execute_checked(connect_to_node(node_directory), "SELECT 'teller'::regrole")
        finally:
            server.terminate()
        output += server.stderr.read()
exit_with_failures([] if "SUPERUSER" in output else ["the committed CREATE ROLE has no audit record"])
