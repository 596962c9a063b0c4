"""pgJDBC, alone and under the Bitronix XA transaction manager."""

import pathlib
import urllib.parse

import pytest

from support.commands import run_command
from support.replica_group import HOST, query_value

CLASS_PATH = ":".join(f"/usr/share/java/{name}.jar" for name in (
    "postgresql", "btm", "geronimo-jta-1.2-spec", "slf4j-api", "slf4j-nop"))
HALT_EXIT_CODE = 42


def make_url(group):
    options = group.get_connection_options()
    addresses = ",".join(f"{HOST}:{node.sql_port}" for node in group.nodes)
    query = urllib.parse.urlencode(
        {"user": options["user"], "password": options["password"], "targetServerType": "primary"})
    return f"jdbc:postgresql://{addresses}/{options['dbname']}?{query}"


def run_client(directory, mode, *groups, **options):
    """The transaction manager keeps its log in `directory`."""
    return run_command("java", "-cp", CLASS_PATH, pathlib.Path(__file__).with_name("JdbcClient.java"), mode,
                       *map(make_url, groups), cwd=directory, **options)


def query_each_group(groups, statement):
    values = []
    for group in groups:
        with group.connect() as connection:
            values.append(query_value(connection, statement))
    return values


def test_batches_cursors_and_metadata(module_group, tmp_path):
    run_client(tmp_path, "queries", module_group)
    assert query_each_group([module_group], "SELECT count(*) FROM payments") == [500]


@pytest.mark.parametrize("mode, expected_balances", [
    ("halt_before_decision", [90, 110]), ("halt_after_decision", [80, 120])])
def test_xa_manager_recovers_after_its_crash_and_a_failover(
        module_group, single_node_group, fail_over, tmp_path, mode, expected_balances):
    """The first transfer halts with both branches prepared. The second run recovers it and adds another."""
    groups = [module_group, single_node_group]
    for group in groups:
        with group.connect() as connection:
            connection.execute(
                """DROP TABLE IF EXISTS balances; CREATE TABLE balances (id int PRIMARY KEY, balance int);
                                  INSERT INTO balances VALUES (1, 100)""")
    result = run_client(tmp_path, mode, *groups, check=False)
    assert result.returncode == HALT_EXIT_CODE, result.stderr
    fail_over()
    assert query_each_group(groups, "SELECT count(*) FROM pg_prepared_xacts") == [1, 1]

    run_client(tmp_path, "commit", *groups)

    assert query_each_group(groups, "SELECT count(*) FROM pg_prepared_xacts") == [0, 0]
    assert query_each_group(groups, "SELECT balance FROM balances") == expected_balances
