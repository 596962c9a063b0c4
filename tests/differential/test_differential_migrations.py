"""After random DDL, each stored definition gives PostgreSQL's results, also in a restored dump."""

import random

import pytest

from differential import migrations
from differential.server_pair import ServerPair
from support.commands import run_command
from support.paths import POSTGRESQL_BIN_DIRECTORY

ROUND_COUNT = 2
DEFINITION_COUNT = 25
CHANGE_COUNT = 15


@pytest.fixture(scope="module")
def restore_targets(single_node_group, start_module_group, postgresql):
    """By name, the environment of an empty database and a connection to it."""
    group = start_module_group(node_count=1)
    for server in (single_node_group, group, postgresql):
        with server.connect() as connection:
            connection.execute("CREATE ROLE reader")
            if server is postgresql:
                connection.execute("CREATE DATABASE restored")
    with group.connect() as first, postgresql.connect(dbname="restored") as second:
        yield {"tallydb": (group.get_environment(), first),
               "postgresql": (postgresql.get_environment() | {"PGDATABASE": "restored"}, second)}


def apply_statement(servers, statement):
    """Rolls `statement` back on both servers if it fails, or if TallyDB refuses it with 0A000."""
    servers.execute("BEGIN")
    has_failed = servers.compare(statement).sqlstate is not None
    if servers.remove_refusal() or has_failed:
        servers.execute("ROLLBACK")
    else:
        print(f"{statement};")
        servers.execute("COMMIT")
    servers.assert_no_differences(minimum_success_count=0)


def list_probes(reference):
    """Returns statements that evaluate every view, policy, default, check and index."""
    probes = ["SELECT indexname FROM pg_indexes WHERE indexname LIKE 'index%'",
              "SELECT relname FROM pg_class WHERE relname ~ '^view_[0-9]'"]
    for view in migrations.list_relations(reference, "m"):
        probes.append(f"REFRESH MATERIALIZED VIEW {view}; TABLE {view}")
    for view, columns in migrations.list_relations(reference, "v").items():
        probes += [f"TABLE {view}", f"DELETE FROM {view} RETURNING *"]
        if reference.execute("SELECT pg_column_is_updatable(%s::regclass, 1::int2, false)",
                             [view]).fetchone()[0]:
            probes.append(f"UPDATE {view} SET {columns[0]} = {columns[0]} - 50 RETURNING *")
    for table, columns in migrations.list_relations(reference, "r").items():
        copied_values = ", ".join("id + 100" if name == "id" else name for name in columns)
        probes += [f"SET LOCAL ROLE reader; TABLE {table}",
                   f"INSERT INTO {table} (id) VALUES (99) RETURNING *"]
        probes += [f"INSERT INTO {table} SELECT {copied_values} FROM {table} WHERE id = {key}"
                   for key in range(3, 7)]
        probes += [f"SELECT id FROM {table} WHERE {function}({column}) IN (-2, 4, 6, 10)"
                   for column in columns for function in migrations.FUNCTION_NAMES]
    return probes


def compare_probes(connection, reference, server_name):
    servers = ServerPair(connection, reference)
    for probe in list_probes(reference):
        servers.execute("BEGIN")
        servers.compare(f"{probe} -- on {server_name}", ignores_violation_kind=True)
        if probe.startswith("UPDATE"):  # A field of a whole row is not assignable.
            servers.remove_refusal()
        servers.execute("COMMIT" if probe.startswith("REFRESH") else "ROLLBACK")
    servers.assert_no_differences(minimum_success_count=20)


def test_definitions_keep_their_results(single_node_group, postgresql, restore_targets, seed):
    generator = random.Random(seed)
    with single_node_group.connect() as original, postgresql.connect() as reference:
        servers = ServerPair(original, reference)
        servers.execute(f"{migrations.DROP_SCHEMAS}; {migrations.SEARCH_PATH}; {migrations.SETUP}")
        reference.execute("SET test.needs_reindex = on")
        steps = [migrations.DEFINITIONS] * DEFINITION_COUNT + [migrations.CHANGES] * CHANGE_COUNT
        for serial, templates in enumerate(steps * ROUND_COUNT):
            apply_statement(servers, migrations.generate_statement(generator, templates, reference, serial))
        servers.assert_no_differences(minimum_success_count=25)
        compare_probes(original, reference, "the original")

        dump = run_command(POSTGRESQL_BIN_DIRECTORY / "pg_dump", "--no-owner",
                           env=single_node_group.get_environment()).stdout
        for name, (environment, connection) in restore_targets.items():
            connection.execute(f"{migrations.DROP_SCHEMAS}; {migrations.SEARCH_PATH}")
            run_command(POSTGRESQL_BIN_DIRECTORY / "psql", "-Xq1f-", "--set=ON_ERROR_STOP=1", "--echo-errors",
                        input=dump, env=environment)
            compare_probes(connection, reference, f"the restore in {name}")
