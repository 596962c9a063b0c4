"""Races between two DDL statements."""

import concurrent.futures
import time


def adopt_index_during_reindex(maintenance, migration, table):
    """Creates `table` with 100 rows, and makes its index the primary key beside REINDEX CONCURRENTLY."""
    migration.execute(f"CREATE TABLE {table} (id int NOT NULL, amount int);"
                      f"INSERT INTO {table} SELECT generate_series(1, 100), 1;"
                      f"CREATE UNIQUE INDEX {table}_id ON {table} (id); CREATE INDEX ON {table} (amount)")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        reindex = executor.submit(maintenance.execute, f"REINDEX TABLE CONCURRENTLY {table}")
        time.sleep(0.001)
        migration.execute(f"ALTER TABLE {table} ADD PRIMARY KEY USING INDEX {table}_id")
        reindex.result()
