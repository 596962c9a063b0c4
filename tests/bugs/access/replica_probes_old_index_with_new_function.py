"""A query on a replica misses a row that matches its condition before and after a migration.

Trigger: CREATE OR REPLACE FUNCTION rebuilds an expression index while the query runs. The query calls a
volatile function and then searches with `make_key(column) = make_key(value)`.
Cause: a statement of the volatile function loads the newer catalog (TransactionCatalog::RefreshForStatement),
so Invoke (src/sql/routines/invocation.cc) computes the search key with the new body, while the scan reads
the old index of its snapshot. On the primary, the table lock delays the replacement. A refusal with 40001 or
0A000 would be valid. --control omits the replacement.
"""
import os
import pathlib
import re
import subprocess
import tempfile
import time

from access_support import IS_CONTROL, execute_checked, exit_with_failures
from servers import WORK_DIRECTORY, Session

KEY_FUNCTION = """CREATE OR REPLACE FUNCTION make_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN pg_catalog.{}($1); END';"""
SETUP = """CREATE TABLE accounts (name text, balance int); CREATE UNIQUE INDEX ON accounts (make_key(name));
    INSERT INTO accounts VALUES ('Ann', 100); CREATE TABLE requests (name text);
    CREATE FUNCTION wait_for_request() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        WHILE NOT EXISTS (TABLE requests) LOOP RAISE NOTICE 'waiting'; PERFORM pg_sleep(0.01); END LOOP;
        RETURN (TABLE requests); END $$"""
QUERY = """SELECT (SELECT balance FROM accounts WHERE make_key(name) = make_key(requested_name))
    FROM wait_for_request() requested_name"""


def find_failures():
    primary, replica = Session("target_session_attrs=primary"), Session("target_session_attrs=standby")
    execute_checked(primary, KEY_FUNCTION.format("lower") + SETUP)
    [(commit_index,)] = execute_checked(primary, "SELECT tallydb_last_commit_index()")
    execute_checked(replica, f"SELECT tallydb_wait_for_index({commit_index})")
    notices = []
    replica.connection.notice_handler = lambda notice: notices.append(True)
    replica.send_query(QUERY)
    deadline = time.monotonic() + 30
    while not notices:
        assert replica.receive_result(0.005) is None and time.monotonic() < deadline
    replacement = "" if IS_CONTROL else KEY_FUNCTION.format("upper")
    execute_checked(primary, replacement + "INSERT INTO requests VALUES ('ANN')")
    result = replica.receive_result(30)
    assert result.sqlstate in ("", "40001", "0A000"), result
    return [] if result.sqlstate or result.rows == [("100",)] else [f"expected balance=100, actual={result}"]


with tempfile.TemporaryDirectory(dir=WORK_DIRECTORY) as directory:
    cluster_directory = pathlib.Path(directory) / "cluster"
    command = [os.environ["TALLYDB"], "cluster"]
    try:
        subprocess.run([*command, "start", "--dir", cluster_directory, "--nodes", "2", "--base-port", "26000",
                        "--set", "memory_budget_mb=512"], check=True, stdout=subprocess.DEVNULL)
        os.environ.update(re.findall(r"export (\w+)=(.*)", (cluster_directory / "client.env").read_text()))
        failures = find_failures()
    finally:
        subprocess.run([*command, "stop", "--dir", cluster_directory], stdout=subprocess.DEVNULL)
exit_with_failures(failures)
