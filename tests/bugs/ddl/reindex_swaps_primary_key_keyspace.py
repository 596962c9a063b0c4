# flags: long
"""ADD PRIMARY KEY USING INDEX during REINDEX CONCURRENTLY of that index empties the table and loses later commits.

Cause: ddl/index_statements.cc, RebuildIndex. The command releases its table lock between its transactions, so
AdoptIndex can turn the index into the primary key meanwhile. The final step does not test for that, and swaps
primary_key->keyspace with the keyspace of the copy. ListKeyspaces (catalog/transaction_catalog.cc) omits that field, so
the commit drops the keyspace that queries and writes use from then on.

The waiting ALTER TABLE polls for its lock, so only some attempts reach a gap between two transactions.
--control runs the two commands one after the other.
"""
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

ATTEMPT_COUNT = 300 if IS_CONTROL else 3000


def run_attempt(table, maintenance, migration, client):
    execute_checked(client, f"CREATE TABLE {table} (id bigint NOT NULL, amount bigint);"
                            f"INSERT INTO {table} SELECT g, 1 FROM generate_series(1, 100) g;"
                            f"CREATE UNIQUE INDEX {table}_id ON {table} (id)")
    maintenance.send_query(f"REINDEX TABLE CONCURRENTLY {table}")
    if IS_CONTROL:
        maintenance.receive_result(60)
    time.sleep(0.001)
    results = [migration.execute(f"ALTER TABLE {table} ADD PRIMARY KEY USING INDEX {table}_id"),
               maintenance.receive_result(60)]
    execute_checked(client, f"INSERT INTO {table} VALUES (101, 1000), (102, 1000)")
    failures = []
    for query, expected in [(f"SELECT count(*), sum(amount) FROM {table}", [("102", "2100")]),
                            (f"SELECT id FROM {table} WHERE id = 5", [("5",)]),
                            (f"SELECT id FROM {table} WHERE id > 100", [("101",), ("102",)])]:
        actual = client.execute(query)
        if actual.rows != expected:
            failures.append(f"{query}: expected={expected} actual={actual} (commands: {', '.join(map(str, results))})")
    client.execute(f"DROP TABLE {table}")
    return failures


with TallyServer(24610) as server:
    sessions = [Session(server.dsn) for _ in range(3)]
    deadline = time.monotonic() + 120
    for attempt in range(ATTEMPT_COUNT):
        failures = run_attempt(f"transfers_{attempt}", *sessions)
        if failures or time.monotonic() > deadline:
            break
    print(f"attempt_count={attempt + 1}")
report_failures(failures)
