"""Executes the shell blocks of docs/runbooks.md, under load where the group can commit."""

import json
import os
import re
import shutil
import sys

import psycopg
import pytest

from support.benchmark_process import BenchmarkProcess, run_benchmark
from support.commands import run_command, run_tallydb
from support.paths import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, WORKLOAD_DIRECTORY
from support.replica_group import HOST, query_value

LOAD_OPTIONS = {"workload": "mix", "accounts": 2000, "connections": 8, "rate": 300}
PEER_PORT_OFFSET = 10


def run_runbook(group, heading, data_directory, block_index=0, **variables):
    """Runs one shell block of a section for the node in `data_directory`, and returns its output."""
    sections = (REPOSITORY_DIRECTORY / "docs/runbooks.md").read_text().split("\n## ")
    section = next(section for section in sections if section.startswith(heading + "\n"))
    block = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)[block_index]
    environment = {
        **group.get_environment(), "PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}", "HOST": HOST,
        "PYTHONPATH": REPOSITORY_DIRECTORY / "tests", "DIR": data_directory, "NAME": data_directory.name,
        "no_proxy": HOST, **variables}
    systemctl = f'systemctl() {{ "{sys.executable}" -m operations.node_service "$@"; }}\n'
    return run_command("bash", "-euc", systemctl + block,
                       env={name: str(value) for name, value in environment.items()}).stdout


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


def test_replace_a_node(group, work_directory, base_port):
    old_node, healthy_node = group.get_replicas()[:2]
    with BenchmarkProcess(group, **LOAD_OPTIONS) as benchmark:
        benchmark.wait_for_commits()
        old_node.kill()

        output = run_runbook(group, "Replace a node", work_directory / "new", PORT=base_port,
                             PEER=get_peer_address(healthy_node), OLD_PEER=get_peer_address(old_node),
                             CREDENTIALS=group.directory / "group.pem")

        assert output.count("equal") == 3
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


def run_migration_block(group, block_index, source, target, source_options="", **variables):
    return run_runbook(
        group, "Move data in from PostgreSQL and back", group.directory, block_index,
        SOURCE=psycopg.conninfo.make_conninfo(**source.get_connection_options(), options=source_options),
        TARGET=psycopg.conninfo.make_conninfo(**target.get_connection_options()), **variables)


def test_moved_values_do_not_depend_on_source_settings(start_group, postgresql):
    group = start_group(node_count=1)
    values = "date '2024-02-03', interval '-1 day -2 hours', 0.1::float8 + 0.2::float8"
    with postgresql.connect() as source, group.connect() as target:
        for connection in (source, target):
            connection.execute("CREATE TABLE terms (due_on date, grace interval, rate float8)")
        source.execute(f"INSERT INTO terms VALUES ({values})")

        run_migration_block(group, 1, postgresql, group, TABLE="terms", source_options=(
            "-c DateStyle=SQL,DMY -c IntervalStyle=sql_standard -c extra_float_digits=0"))

        assert query_value(target, f"SELECT (due_on, grace, rate) = ({values}) FROM terms")


def test_collation_check_lists_columns_with_another_order(start_group, postgresql):
    group = start_group(node_count=1)
    with postgresql.connect() as source:
        source.execute('CREATE TABLE payees (code text COLLATE "C", memo text)')
        run_migration_block(group, 0, postgresql, group)
        source.execute('ALTER TABLE payees ADD name text COLLATE "en-x-icu"')
        with pytest.raises(AssertionError, match=r"payees\.name"):
            run_migration_block(group, 0, postgresql, group)


def test_move_data_in_from_postgresql_and_back(start_group, postgresql):
    group = start_group(node_count=1)
    run_benchmark(postgresql, accounts=2000, connections=2, warmup=0, duration=0.5)
    query = "SELECT * FROM transfers ORDER BY id"

    def copy_transfers(source, target):
        run_migration_block(group, 1, source, target, TABLE="transfers")

    with postgresql.connect() as postgresql_connection, group.connect() as connection:
        expected_rows = postgresql_connection.execute(query).fetchall()
        connection.execute((WORKLOAD_DIRECTORY / "schema.sql").read_text())
        copy_transfers(postgresql, group)
        postgresql_connection.execute("TRUNCATE transfers")
        copy_transfers(group, postgresql)

        assert expected_rows
        assert connection.execute(query).fetchall() == expected_rows
        assert postgresql_connection.execute(query).fetchall() == expected_rows
