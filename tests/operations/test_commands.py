"""The command line: local groups, fleets, log dumps and error messages."""

import contextlib
import json
import re
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from unittest import mock

import psycopg
import pytest

from operations.node_service import start_server, stop_server
from support.commands import run_tallydb
from support.paths import TALLYDB_EXECUTABLE
from support.replica_group import query_value
from support.waiting import wait_until


def get_error(*arguments):
    result = run_tallydb(*arguments, check=False)
    assert result.returncode != 0, result.stdout
    return result.stderr


def is_running(command_line_path):
    try:
        return bool(command_line_path.read_bytes())  # Empty for a zombie.
    except OSError:
        return False


@contextlib.contextmanager
def follow_changes(group, first_index):
    with subprocess.Popen([TALLYDB_EXECUTABLE, "log", "dump", "--follow", "--dir", group.directory,
                           f"--from-index={first_index}", "--ignore-history"],
                          stdout=subprocess.PIPE) as follower:
        try:
            yield follower
        finally:
            follower.kill()


def test_directory_in_use_is_refused(single_node_group):
    node = single_node_group.nodes[0]
    for command in ("server", "verify", "force-new-group"):
        assert f"in use by process {node.get_pid()}" in get_error(command, "--data-dir", node.data_directory)
    assert "already holds a node" in get_error("init", "--data-dir", node.data_directory)


def test_server_reserves_its_descriptor_table(single_node_group):
    status = Path(f"/proc/{single_node_group.nodes[0].get_pid()}/status").read_text()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    assert int(re.search(r"FDSize:\s+(\d+)", status)[1]) >= min(hard_limit, 16384)


def test_configuration_error_names_key_and_line(work_directory):
    run_tallydb("init", "--data-dir", work_directory)
    (work_directory / "tallydb.toml").write_text("# Comment\nmemory_budget_mb = 'lots'\n")
    assert 'tallydb.toml:2: invalid value "lots" for memory_budget_mb' in get_error(
        "server", "--data-dir", work_directory)
    assert 'unknown setting "colour"' in get_error(
        "cluster", "start", "--dir", work_directory, "--set=colour=1")


def test_init_leaves_foreign_files_alone(work_directory):
    (work_directory / "log").mkdir()
    (work_directory / "log/notes").write_text("kept")
    assert "is not empty" in get_error("init", "--data-dir", work_directory)
    assert (work_directory / "log/notes").read_text() == "kept"


def test_init_refuses_wildcard_as_peer_address(work_directory):
    assert "peer_listen_address" in get_error("init", "--data-dir", work_directory, "--host", "0.0.0.0")


def test_init_founds_group_of_several_voters(work_directory, base_port):
    directories = [work_directory / f"node{index}" for index in range(3)]
    peers = [f"127.0.0.1:{base_port + 10 + index}" for index in range(3)]
    init = ("init", "--set=memory_budget_mb=64", "--set=log_segment_size_mb=4")
    first_node = (*init, "--data-dir", directories[0], "--port", base_port, "--found-with")
    assert "distinct peer addresses" in get_error(*first_node, ",".join(peers))
    run_tallydb(*first_node, ",".join(peers[1:]))
    client_environment = (directories[0] / "client.env").read_text()
    assert f"PGPORT={base_port},{base_port + 1},{base_port + 2}\n" in client_environment
    assert "export PGCONNECT_TIMEOUT=5\n" in client_environment
    for index in (1, 2):
        run_tallydb(*init, "--data-dir", directories[index], "--port", base_port + index, "--join", peers[0],
                    "--credentials", directories[0] / "group.pem")
    for directory in directories[:2]:
        start_server(directory)
    time.sleep(2)  # Two election timeouts.
    assert "elected" not in (work_directory / "node0.log").read_text()
    start_server(directories[2])
    run_tallydb("member", "add", "--data-dir", directories[2])
    status = json.loads(run_tallydb("status", "--data-dir", directories[0], "--json").stdout)
    roles = {member["peer_address"]: member["role"] for member in status["nodes"][0]["members"]}
    assert roles == dict.fromkeys(peers, "voter")


def test_start_reports_port_in_use(single_node_group, work_directory):
    assert "Address already in use" in get_error("cluster", "start", "--dir", work_directory, "--nodes", 1,
                                                 "--base-port", single_node_group.base_port)


def test_start_restores_erased_node_under_new_identity(group):
    with group.connect() as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
    node = group.get_replicas()[0]
    old_id = group.get_status()["nodes"][node.index]["node_id"]
    node.kill()
    assert group.get_status()["nodes"][node.index]["role"] == "down"
    shutil.rmtree(node.data_directory)

    group.start()
    run_tallydb("member", "add", "--dir", group.directory, "--node", node.index)

    report = group.get_status()["nodes"][group.wait_for_primary().index]
    member_ids = [member["node_id"] for member in report["members"]]
    assert old_id not in member_ids and len(member_ids) == 4
    with node.connect() as connection:
        assert query_value(connection, "SELECT count(*) FROM items") == 1
    command_line_paths = [Path(f"/proc/{member.get_pid()}/cmdline") for member in group.nodes]
    group.stop()
    assert not any(map(is_running, command_line_paths))
    for stopped_node in group.nodes:
        assert not (stopped_node.data_directory / "tallydb.pid").exists()
        stopped_node.verify()


def test_compare_fails_for_a_paused_replica(group):
    group.get_replicas()[0].pause()
    result = run_tallydb("compare", "--dir", group.directory, "--timeout=3", "--json", check=False)
    verdicts = [verdict.split(":")[0] for verdict in json.loads(result.stdout)["replicas"].values()]
    assert result.returncode == 1 and sorted(verdicts) == ["equal", "equal", "not compared"]


def test_log_dump_decodes_rows_of_commits_and_prepares(single_node_group):
    node = single_node_group.nodes[0]
    with single_node_group.connect() as connection:
        connection.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO notes VALUES (1, E'a\\n\"b\"')")
        first_index = query_value(connection, "SELECT tallydb_last_commit_index()")
        connection.execute("BEGIN; DELETE FROM notes; PREPARE TRANSACTION E'g\\n1'")
        connection.execute("COMMIT PREPARED E'g\\n1'")

    lines = [line for line in node.dump_log() if line["index"] >= first_index]
    text = run_tallydb("log", "dump", "--data-dir", node.data_directory, "--from-index", first_index).stdout

    deletion = [{"table": "notes", "operation": "delete", "values": {"id": "1"}}]
    assert [(line["type"], line["gid"], line["rows"]) for line in lines] == [
        ("commit", None, [{"table": "notes", "operation": "put", "values": {"id": "1", "body": 'a\n"b"'}}]),
        ("prepare", "g\n1", deletion), ("commit_prepared", "g\n1", deletion)]
    assert len(text.splitlines()) == 3


def test_log_dump_uses_the_schema_of_each_entry(single_node_group):
    with single_node_group.connect() as connection:
        connection.execute("CREATE TABLE letters (id int PRIMARY KEY, body text UNIQUE)")
        first_index = query_value(connection, "SELECT tallydb_last_commit_index()") + 1
        for statement in ("INSERT INTO letters VALUES (1, 'a')", "TRUNCATE letters",
                          "BEGIN; ALTER TABLE letters RENAME TO unused; PREPARE TRANSACTION 'rename'",
                          "ROLLBACK PREPARED 'rename'", "INSERT INTO letters VALUES (2, 'b')",
                          "ALTER TABLE letters DROP COLUMN body", "ALTER TABLE letters RENAME TO mail",
                          "INSERT INTO mail VALUES (3)", "DROP TABLE mail"):
            connection.execute(statement)
    expected_rows = [("letters", {"id": "1", "body": "a"}), ("letters", {"id": "2", "body": "b"}),
                     ("mail", {"id": "3"})]

    dump = run_tallydb("log", "dump", "--json", "--data-dir", single_node_group.nodes[0].data_directory,
                       "--from-index", first_index).stdout

    assert [(row["table"], row["values"]) for line in dump.splitlines() for row in json.loads(line)["rows"]
            if row["operation"] == "put" and row["table"] != "pg_catalog"] == expected_rows
    assert "keyspace_" not in dump
    with follow_changes(single_node_group, first_index) as follower:
        for line in dump.splitlines():
            assert json.loads(follower.stdout.readline()) == {**json.loads(line), "resume_token": mock.ANY}


def test_follow_continues_through_failover(group):
    with group.connect() as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY)")
        first_index = query_value(connection, "SELECT tallydb_last_commit_index()") + 1
    run_tallydb("promote", "--dir", group.directory, "--node", 0)
    with follow_changes(group, first_index) as follower:
        for item_id in (1, 2):
            with group.wait_for_primary().connect() as connection:
                connection.execute(f"INSERT INTO items VALUES ({item_id})")
            assert json.loads(follower.stdout.readline())["rows"][0]["values"] == {"id": str(item_id)}
            group.nodes[0].kill()


def test_follow_names_rows_of_a_table_that_is_dropped_while_it_lags(single_node_group):
    with single_node_group.connect() as connection:
        connection.execute("CREATE TABLE drafts (id int PRIMARY KEY); INSERT INTO drafts VALUES (1)")
        first_index = query_value(connection, "SELECT tallydb_last_commit_index()")
        with follow_changes(single_node_group, first_index) as follower:
            follower.stdout.readline()
            follower.send_signal(signal.SIGSTOP)
            connection.execute("INSERT INTO drafts VALUES (2)")
            connection.execute("DROP TABLE drafts")
            follower.send_signal(signal.SIGCONT)

            assert json.loads(follower.stdout.readline())["rows"][0]["table"] == "drafts"


def test_purge_keeps_open_prepare_in_dump_and_refuses_old_index(start_group):
    group = start_group(node_count=1, log_segment_size_mb=1, log_retention_seconds=0,
                        engine_sync_interval_ms=50)
    with group.connect() as connection:
        connection.execute("CREATE TABLE notes (body text)")
        connection.execute("BEGIN; INSERT INTO notes VALUES ('held'); PREPARE TRANSACTION 'old'")
        prepare_index = query_value(connection, "SELECT tallydb_applied_index()")
        wait_until(lambda: connection.execute("INSERT INTO notes VALUES (repeat('x', 200000))")
                   and group.get_status()["nodes"][0]["first_log_index"] > prepare_index, "a purge")

    prepares = [line for line in group.nodes[0].dump_log() if line["type"] == "prepare"]

    assert [(line["gid"], line["rows"][0]["values"]) for line in prepares] == [("old", {"body": "held"})]
    assert "purged" in get_error("log", "dump", "--follow", "--dir", group.directory, "--from-index=1")


def test_start_waits_for_the_lock_of_an_exiting_process(start_group):
    group = start_group(2)
    node = group.nodes[1]
    node.kill()
    # As in a killed server, the main thread exits before the last one releases the lock.
    script = """if True:
        import ctypes, fcntl, os, sys, threading
        fcntl.lockf(os.open(sys.argv[1], os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        threading.Timer(1, os._exit, [0]).start()
        ctypes.CDLL(None).pthread_exit(0)"""
    with subprocess.Popen([sys.executable, "-c", script, node.data_directory / "tallydb.pid"]) as process:
        wait_until(lambda: "State:\tZ" in Path(f"/proc/{process.pid}/status").read_text(),
                   "the main thread's exit")

        group.start()

    assert node.get_pid() not in (None, process.pid)


def test_start_waits_for_a_node_that_has_received_sigterm(start_group):
    group = start_group(3)
    node = group.get_replicas()[0]
    old_pid = node.get_pid()
    node.pause()
    node.send_signal(signal.SIGTERM)
    timer = threading.Timer(1, node.resume)
    timer.start()

    group.start()

    timer.join()
    assert node.get_pid() not in (None, old_pid)


def test_fleet_starts_machine_by_machine(work_directory, base_port):
    topology_path = work_directory / "fleet.toml"
    topology_path.write_text(f"""
        data_directory = "data"
        secrets_directory = "secrets"
        settings = {{ memory_budget_mb = 64, log_segment_size_mb = 4 }}
        machines = {{ a = "127.0.0.1", b = "127.0.0.2", c = "127.0.0.3" }}
        [groups]
        wallets = {{ port = {base_port}, machines = ["a", "b", "c"] }}
        merchants = {{ port = {base_port + 1}, machines = ["c", "a", "b"] }}
    """)

    def run_fleet(*arguments, check=True):
        return run_tallydb("fleet", *arguments, "--topology", topology_path, check=check).stdout

    def get_groups():
        return json.loads(run_fleet("status", "--json", check=False)).values()

    def has_serving_count(count):
        return all(group["primary"] and count == sum(node["role"] in ("primary", "replica")
                                                     for node in group["nodes"])
                   for group in get_groups())

    def has_three_voters():
        return all([member["role"] for member in node["members"]] == ["voter"] * 3
                   for group in get_groups() for node in group["nodes"])

    def list_member_ids():
        return {node["node_id"] for group in get_groups() for node in group["nodes"]}

    def erase_machine(machine):
        assert "Stopped 2 nodes" in run_fleet("stop", f"--machine={machine}")
        for data_directory in (work_directory / "data").glob(f"*@{machine}"):
            shutil.rmtree(data_directory)

    run_fleet("init")
    assert "2 of 2 groups failed" in get_error("fleet", "status", "--topology", topology_path)
    for machine in "abc":
        run_fleet("start", "--create", f"--machine={machine}")
    wait_until(lambda: has_serving_count(3), "three machines serve")
    erase_machine("c")
    run_fleet("start", "--machine=c")
    wait_until(lambda: has_serving_count(3) and has_three_voters(), "the replacement machine votes")

    # The first machine of `wallets` is erased, and founds nothing while the others are unreachable.
    old_ids = list_member_ids()
    for machine in "bc":
        run_fleet("stop", f"--machine={machine}")
    erase_machine("a")
    run_fleet("start", "--create", "--machine=a")
    assert not any("node_id" in node for group in get_groups() for node in group["nodes"])
    assert len(list((work_directory / "data").glob("*@a/group-settings-pending"))) == 2
    for data_directory in (work_directory / "data").glob("*@[bc]"):
        run_tallydb("member", "confirm", "--data-dir", data_directory)
    for machine in "bc":
        run_fleet("start", "--create", f"--machine={machine}")
    wait_until(lambda: has_serving_count(3), "the erased machine serves")

    wait_until(lambda: run_fleet("status").count("3/3") == 2, "the erased identities are replaced")
    assert (len(list_member_ids() & old_ids), len(list_member_ids() - old_ids)) == (4, 2)
    password = (work_directory / "secrets/wallets.password").read_text().strip()
    options = {"host": "127.0.0.3", "user": "tallydb", "password": password}
    psycopg.connect(port=base_port, **options).close()
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(port=base_port + 1, **options)

    # A member that the topology does not list counts too.
    extra_directory = work_directory / "extra"
    run_tallydb("init", "--data-dir", extra_directory, "--port", base_port + 2, "--set=memory_budget_mb=64",
                "--join", f"127.0.0.2:{base_port + 10}",
                "--credentials", work_directory / "secrets/wallets.pem")
    start_server(extra_directory)
    run_tallydb("member", "add", "--data-dir", extra_directory)
    wait_until(lambda: "4/4" in run_fleet("status", check=False), "four members serve")
    stop_server(extra_directory)
    wait_until(lambda: "3/4" in run_fleet("status", check=False), "three of four members serve")
