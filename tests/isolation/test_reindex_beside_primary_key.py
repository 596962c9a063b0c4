"""USING INDEX can adopt an index between two transactions of REINDEX CONCURRENTLY."""

from support.replica_group import query_value
from support.schema_races import adopt_index_during_reindex


def test_adopted_index_keeps_rows(single_node_group):
    with single_node_group.connect() as maintenance, single_node_group.connect() as migration:
        for _ in range(100):  # Only some attempts get the lock between two transactions.
            adopt_index_during_reindex(maintenance, migration, "transfers")
            migration.execute("INSERT INTO transfers VALUES (101, 1000)")
            assert query_value(migration, "SELECT sum(amount) FROM transfers WHERE id > 0") == 1100
            assert migration.execute(
                "SELECT indisvalid FROM pg_index WHERE indrelid = 'transfers'::regclass"
            ).fetchall() == [(True,), (True,)]
            migration.execute("DROP TABLE transfers")
