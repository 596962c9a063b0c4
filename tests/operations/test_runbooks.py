"""Executes the shell blocks of docs/runbooks.md, under load where the group can commit."""

import ast
import json
import os
import pwd
import re
import shutil
import stat
from pathlib import Path

import psycopg
import pytest

from operations.node_settings import create_certificate, get_certificate_day_count, read_settings
from operations.runbooks import read_blocks, run_runbook
from support.benchmark_process import BenchmarkProcess, run_benchmark
from support.commands import run_tallydb
from support.paths import WORKLOAD_DIRECTORY
from support.replica_group import HOST, query_value
from support.repository import (commit_event, list_events, restore_and_connect,
                                wait_until_archived)
from support.waiting import wait_until

LOAD_OPTIONS = {"workload": "mix", "accounts": 2000, "connections": 8, "rate": 300}
PEER_PORT_OFFSET = 10


def get_peer_address(node):
    return f"{HOST}:{node.sql_port + PEER_PORT_OFFSET}"


def count_voters(node):
    status = json.loads(run_tallydb("status", "--data-dir", node.data_directory, "--json").stdout)
    primary = next(report for report in status["nodes"] if report["role"] == "primary")
    return sum(member["role"] == "voter" for member in primary["members"])


@pytest.fixture
def loaded_group(group):
    """A group that commits transfers during the test; the ledger is checked afterwards."""
    with BenchmarkProcess(group, **LOAD_OPTIONS) as benchmark:
        benchmark.wait_for_commits()
        yield group
        benchmark.wait_for_commits()
        benchmark.finish()


def test_each_block_has_a_test():
    calls = [node for path in Path(__file__).parent.glob("test_*.py")
             for node in ast.walk(ast.parse(path.read_text()))
             if isinstance(node, ast.Call) and ast.unparse(node.func) == "run_runbook"]
    assert {(call.args[1].value, call.args[3].value if call.args[3:] else 0) for call in calls} == set(
        read_blocks())


def connect_to_port(group, port, **options):
    return wait_until(lambda: group.connect(host=HOST, port=port, **options), f"port {port} serves",
                      ignored_errors=psycopg.OperationalError)


def test_failover_and_switchover_back(loaded_group):
    primary = loaded_group.wait_for_primary()
    primary.kill()
    loaded_group.wait_for_primary()

    assert "primary" in run_runbook(loaded_group, "Failover", primary.data_directory)
    loaded_group.wait_for_replicas()
    run_runbook(loaded_group, "Switchover", primary.data_directory)

    assert primary.is_primary()


def test_switchover_to_dead_node_is_refused(group):
    primary, replica = group.wait_for_primary(), group.get_replicas()[0]
    replica.kill()

    assert run_tallydb("promote", "--data-dir", replica.data_directory, check=False).returncode == 1

    assert group.wait_for_primary() is primary


def test_replace_a_node(start_group, work_directory, base_port):
    group = start_group(log_archive_directory=str(work_directory / "archive"), memory_budget_mb=200)
    group.stop()
    for node in group.nodes:
        create_certificate(node.data_directory, 10)
    group.settings.update(tls_certificate_file="tls.crt", tls_key_file="tls.key")
    group.start()
    old_node, healthy_node = group.get_replicas()[:2]
    with BenchmarkProcess(group, **LOAD_OPTIONS) as benchmark:
        benchmark.wait_for_commits()
        old_node.kill()

        output = run_runbook(group, "Replace a node", work_directory / "new", PORT=base_port,
                             PEER=get_peer_address(healthy_node), OLD_PEER=get_peer_address(old_node),
                             CREDENTIALS=group.directory / "group.pem")

        assert output.count("equal") == 3
        assert group.settings.items() <= read_settings(work_directory / "new").items()
        connect_to_port(group, base_port, target_session_attrs="any", sslmode="verify-full",
                        sslrootcert=healthy_node.data_directory / "tls.crt").close()
        assert count_voters(healthy_node) == 4
        healthy_node.kill()  # The majority now includes the new node.
        benchmark.wait_for_commits()


@pytest.mark.long
def test_ledger_of_3000_tls_connections_survives_a_failover_and_a_replacement(start_group):
    group = start_group(tls_mode="required", memory_budget_mb=2000, log_retention_seconds=0)
    with BenchmarkProcess(group, workload="mix", accounts=100_000, connections=3000, rate=1000) as benchmark:
        benchmark.wait_for_commits(timeout_seconds=300)
        old_primary = group.wait_for_primary()
        old_primary.kill()
        benchmark.wait_for_commits()
        shutil.rmtree(old_primary.data_directory)
        group.start()
        group.wait_for_voters()
        group.promote_node(old_primary)
        benchmark.wait_for_commits()
        benchmark.finish()
    run_tallydb("compare", "--dir", group.directory)


def test_renew_a_certificate(start_group, tmp_path):
    certificate_path = create_certificate(tmp_path, 10)
    group = start_group(1, tls_certificate_file=certificate_path, tls_key_file=tmp_path / "tls.key")
    new_path = create_certificate(group.directory, 90)
    service_user_id = pwd.getpwnam("nobody").pw_uid if os.geteuid() == 0 else os.geteuid()
    tls_paths = [certificate_path, tmp_path / "tls.key"]
    for path in tls_paths:
        os.chown(path, service_user_id, -1)
        path.chmod(0o600)
    with group.connect(sslmode="verify-full", sslrootcert=certificate_path) as connection:
        run_runbook(group, "Renew a certificate", group.nodes[0].data_directory, NEW_CERTIFICATE=new_path,
                    NEW_KEY=new_path.with_suffix(".key"), CERTIFICATE_FILE=certificate_path,
                    KEY_FILE=tmp_path / "tls.key")

        assert query_value(connection, "SELECT 1") == 1
    group.connect(sslmode="verify-full", sslrootcert=new_path, channel_binding="require").close()
    assert get_certificate_day_count(group.nodes[0]) == 90
    for path in tls_paths:
        assert (path.stat().st_uid, stat.S_IMODE(path.stat().st_mode)) == (service_user_id, 0o600)


def test_lost_administrator_password(group, tmp_path):
    replica = group.get_replicas()[0]
    with group.connect() as connection:
        connection.execute("ALTER ROLE tallydb NOLOGIN PASSWORD 'lost'")

    run_runbook(group, "Lost administrator password", replica.data_directory, PASSWORD_FILE=tmp_path / "new")

    group.connect(password=(tmp_path / "new").read_text().strip()).close()
    with pytest.raises(psycopg.OperationalError):
        group.connect(password="lost")


def test_copy_in_another_region(group, work_directory, base_port):
    directory, repository = work_directory / "copy", work_directory / "repository"
    run_runbook(group, "Copy in another region", directory, PORT=base_port, REPOSITORY=repository,
                PEER=get_peer_address(group.nodes[0]), CREDENTIALS=group.directory / "group.pem")
    with group.connect() as connection:
        wait_until_archived(repository, commit_event(connection, 1))
    assert count_voters(group.nodes[0]) == 4
    group.kill()

    for arguments in ([], ["--archive", repository]):  # The voters have no archive.
        with restore_and_connect(group, repository, *arguments) as restored:
            assert list_events(restored) == [1]
    run_runbook(group, "Lost majority", directory)
    run_runbook(group, "Lost majority", directory, 1)
    with connect_to_port(group, base_port) as connection:
        commit_event(connection, 2)
        assert list_events(connection) == [1, 2]


def test_daily_backup_and_mistaken_statement(start_group, work_directory, base_port):
    repository = work_directory / "repository"
    group = start_group(1, log_archive_directory=repository, log_archive_interval_ms=20)
    directory = group.nodes[0].data_directory
    variables = {"READER_CREDENTIALS": work_directory / "reader.pem", "REPOSITORY": repository,
                 "PEER": get_peer_address(group.nodes[0]), "TABLE": "events", "PORT": base_port}
    run_runbook(group, "Daily backup", directory, **variables)
    run_runbook(group, "Daily backup", directory, 1, **variables)
    with group.connect() as connection:
        commit_event(connection, 0)
        connection.execute("DELETE FROM events")
        variables["FROM"] = query_value(connection, "SELECT now()::text")
        commit_event(connection, 1)
        connection.execute("DELETE FROM events")
        variables["TO"] = query_value(connection, "SELECT now()::text")
        wait_until_archived(repository, commit_event(connection, 2))
    assert "OK" in run_runbook(group, "Daily backup", directory, 2, **variables)

    index = re.search(r"index=(\d+)", run_runbook(group, "Mistaken statement", directory, **variables))[1]
    run_runbook(group, "Mistaken statement", work_directory / "before", 1, INDEX=index, **variables)

    with connect_to_port(group, base_port) as connection:
        assert list_events(connection) == [1]


def test_forgotten_prepare(loaded_group):
    gid = "order '7'; --"
    with loaded_group.connect() as connection:
        connection.execute("CREATE TABLE holds (id int PRIMARY KEY)")
        connection.execute("BEGIN; INSERT INTO holds VALUES (1); PREPARE TRANSACTION 'order ''7''; --'")
        data_directory = loaded_group.nodes[0].data_directory

        assert gid in run_runbook(loaded_group, "Forgotten prepare", data_directory)
        run_runbook(loaded_group, "Forgotten prepare", data_directory, 1, DECISION="COMMIT", GID=gid)

        assert query_value(connection, "SELECT count(*) FROM holds") == 1


def test_full_disk(group_with_faulty_disk):
    group, disk = group_with_faulty_disk
    full_node = group.nodes[0]
    group.promote_node(full_node)

    disk.set_free_size(100 << 20)

    with group.wait_for_primary(excluded_nodes=[full_node]).connect() as connection:
        connection.execute("CREATE TABLE events (id serial); INSERT INTO events DEFAULT VALUES")
    assert run_runbook(group, "Full disk", full_node.data_directory).count("disk space is low") == 1
    disk.set_free_size(10 << 30)
    run_tallydb("compare", "--dir", group.directory)


def test_lost_majority(group):
    with BenchmarkProcess(group, **LOAD_OPTIONS) as benchmark:
        benchmark.wait_for_commits()
        primary, (lost_replica, *survivors) = group.wait_for_primary(), group.get_replicas()
        primary.kill()
        lost_replica.kill()

        def get_log_end(node):
            output = run_runbook(group, "Lost majority", node.data_directory)
            return tuple(map(int, re.search(r"epoch (\d+), index (\d+)", output).groups()))

        founder = max(survivors, key=get_log_end)
        run_runbook(group, "Lost majority", founder.data_directory, 1)
        benchmark.wait_for_commits()
        for node in set(group.nodes) - {founder}:
            run_runbook(group, "Lost majority", node.data_directory, 2, PORT=node.sql_port,
                        PEER=get_peer_address(founder), CREDENTIALS=founder.data_directory / "group.pem")

        assert count_voters(founder) == 4
        benchmark.finish()


def test_rolling_upgrade(loaded_group):
    for node in [*loaded_group.get_replicas(), loaded_group.wait_for_primary()]:
        old_pid = node.get_pid()
        run_runbook(loaded_group, "Rolling upgrade", node.data_directory, PORT=node.sql_port)
        assert node.get_pid() not in (None, old_pid)
    assert "switchover before shutdown: OK" in (loaded_group.directory / f"{node}.log").read_text()
    assert "format version 5" in run_runbook(loaded_group, "Rolling upgrade", node.data_directory, 1)


def make_conninfo(server, **options):
    return psycopg.conninfo.make_conninfo(**server.get_connection_options(), **options)


def check_collations(group, source):
    run_runbook(group, "Move data in from PostgreSQL and back", group.directory, SOURCE=make_conninfo(source))


def copy_table(group, source, target, table_name, source_options=""):
    run_runbook(group, "Move data in from PostgreSQL and back", group.directory, 1, TABLE=table_name,
                SOURCE=make_conninfo(source, options=source_options), TARGET=make_conninfo(target))


def test_moved_values_do_not_depend_on_source_settings(start_group, postgresql):
    group = start_group(node_count=1)
    values = "date '2024-02-03', interval '-1 day -2 hours', 0.1::float8 + 0.2::float8"
    with postgresql.connect() as source, group.connect() as target:
        for connection in (source, target):
            connection.execute("CREATE TABLE terms (due_on date, grace interval, rate float8)")
        source.execute(f"INSERT INTO terms VALUES ({values})")

        copy_table(group, postgresql, group, "terms", source_options=(
            "-c DateStyle=SQL,DMY -c IntervalStyle=sql_standard -c extra_float_digits=0"))

        assert query_value(target, f"SELECT (due_on, grace, rate) = ({values}) FROM terms")


def test_move_matches_columns_by_name_and_refuses_a_trigger_of_a_partition(start_group, postgresql):
    group = start_group(node_count=1)
    total = "total int GENERATED ALWAYS AS (credit - debit) STORED"
    with group.connect() as source, postgresql.connect() as target:
        source.execute(f"CREATE TABLE lines (debit int, credit int, {total})")
        source.execute("INSERT INTO lines VALUES (1, 20)")
        target.execute(f"""
            CREATE TABLE lines (credit int, debit int, {total}) PARTITION BY RANGE (debit);
            CREATE TABLE all_lines PARTITION OF lines DEFAULT;
            CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
            CREATE TRIGGER skip_row BEFORE INSERT ON all_lines FOR EACH ROW EXECUTE FUNCTION skip_row()""")
        with pytest.raises(AssertionError, match="enabled trigger: skip_row"):
            copy_table(group, group, postgresql, "lines")
        target.execute("ALTER TABLE all_lines DISABLE TRIGGER skip_row")

        copy_table(group, group, postgresql, "lines")

        assert target.execute("SELECT debit, credit, total FROM lines").fetchall() == [(1, 20, 19)]


def test_collation_check_lists_columns_with_another_order(start_group, postgresql):
    group = start_group(node_count=1)
    with postgresql.connect() as source:
        source.execute('CREATE TABLE payees (code text COLLATE "C", memo text)')
        check_collations(group, postgresql)
        source.execute('ALTER TABLE payees ADD name text COLLATE "en-x-icu"')
        with pytest.raises(AssertionError, match=r"payees\.name"):
            check_collations(group, postgresql)


def test_move_data_in_from_postgresql_and_back(start_group, postgresql):
    group = start_group(node_count=1)
    run_benchmark(postgresql, accounts=2000, connections=2, warmup=0, duration=0.5)
    query = "SELECT * FROM transfers ORDER BY id"

    def copy_transfers(source, target):
        copy_table(group, source, target, "transfers")

    with postgresql.connect() as postgresql_connection, group.connect() as connection:
        expected_rows = postgresql_connection.execute(query).fetchall()
        connection.execute((WORKLOAD_DIRECTORY / "schema.sql").read_text())
        copy_transfers(postgresql, group)
        postgresql_connection.execute("TRUNCATE transfers")
        copy_transfers(group, postgresql)

        assert expected_rows
        assert connection.execute(query).fetchall() == expected_rows
        assert postgresql_connection.execute(query).fetchall() == expected_rows
