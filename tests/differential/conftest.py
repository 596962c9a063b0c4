import os

import pytest

from differential.server_pair import ServerPair

QUICK_SEED_COUNT = 3
LONG_SEED_COUNT = 100


def pytest_generate_tests(metafunc):
    """Gives `seed` its values. DIFFERENTIAL_SEEDS=FIRST-LAST selects other ones."""
    if "seed" not in metafunc.fixturenames:
        return
    if "DIFFERENTIAL_SEEDS" in os.environ:
        first, last = map(int, os.environ["DIFFERENTIAL_SEEDS"].split("-"))
        metafunc.parametrize("seed", range(first, last + 1))
    else:
        metafunc.parametrize("seed", [
            pytest.param(seed, marks=[pytest.mark.long] if seed >= QUICK_SEED_COUNT else [])
            for seed in range(LONG_SEED_COUNT)])


@pytest.fixture
def servers(single_node_group, postgresql):
    """A ServerPair with new connections. The tables that a test creates are dropped after it."""
    with single_node_group.connect() as tallydb_connection, postgresql.connect() as postgresql_connection:
        yield ServerPair(tallydb_connection, postgresql_connection)
        for connection in (tallydb_connection, postgresql_connection):
            connection.execute("ROLLBACK")
            cursor = connection.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
            for (table_name,) in cursor.fetchall():
                connection.execute(f'DROP TABLE IF EXISTS "{table_name}" CASCADE')
