"""pg_dump moves a database from PostgreSQL to TallyDB and back without a change."""

import contextlib
import difflib
import os
import pathlib

import pytest

from support.commands import run_command
from support.paths import POSTGRESQL_BIN_DIRECTORY
from support.postgresql_server import PostgresqlServer

SCHEMA = (pathlib.Path(__file__).parent / "dump_schema.sql").read_text()
ROLES = "CREATE ROLE ledger_owner; CREATE ROLE ledger_reader; CREATE ROLE loader SUPERUSER;"
PG_DUMP = os.environ.get("PG_DUMP", POSTGRESQL_BIN_DIRECTORY / "pg_dump")


def load_script(server, script):
    """Every server has another administrator, so the objects get the owner `loader`."""
    run_command(POSTGRESQL_BIN_DIRECTORY / "psql", "-X", "--set=ON_ERROR_STOP=1", "--echo-errors",
                input=f"{ROLES} SET ROLE loader;\n{script}", env=server.get_environment())


def dump_database(server):
    """Omits the version comments, psql's random restriction key, and a setting of PostgreSQL 17."""
    lines = run_command(PG_DUMP, env=server.get_environment()).stdout.splitlines(keepends=True)
    omitted_prefixes = ("--", "\\restrict", "\\unrestrict", "SET transaction_timeout")
    return "".join(line for line in lines if not line.startswith(omitted_prefixes))


def normalize_script(script):
    """Returns the dump of a new PostgreSQL server that has run `script`."""
    with contextlib.closing(PostgresqlServer()) as server:
        server.start()
        load_script(server, script)
        return dump_database(server)


def compare_scripts(expected, actual):
    """Returns the differences between the databases that the scripts create in PostgreSQL."""
    dumps = [normalize_script(script).split("\n") for script in (expected, actual)]
    return "\n".join(difflib.unified_diff(*dumps))


@pytest.fixture
def empty_group(start_group):
    return start_group(node_count=1)


def test_dump_of_postgresql_returns_unchanged(empty_group):
    original_dump = normalize_script(SCHEMA)

    load_script(empty_group, original_dump)

    differences = compare_scripts(original_dump, dump_database(empty_group))
    assert not differences, differences


def test_dump_of_tallydb_defines_the_same_schema(empty_group):
    definitions = SCHEMA[:SCHEMA.index("\nINSERT")]

    load_script(empty_group, definitions)

    # PostgreSQL prints an IN list of varchar differently once it has loaded its own dump.
    differences = compare_scripts(normalize_script(definitions), dump_database(empty_group))
    assert not differences, differences


def test_archive_of_tallydb_restores_into_tallydb(empty_group, start_group, tmp_path):
    load_script(empty_group, normalize_script(SCHEMA))
    original_dump = dump_database(empty_group)
    environment = empty_group.get_environment()
    run_command(PG_DUMP, "--format=custom", "--file", tmp_path / "dump", env=environment)
    target = start_group(node_count=1)
    load_script(target, "")

    run_command(pathlib.Path(PG_DUMP).with_name("pg_restore"), "--jobs=2",
                "--dbname", environment["PGDATABASE"], tmp_path / "dump", env=target.get_environment())

    assert dump_database(target) == original_dump
