"""Times the reports of time_reports.toml on TallyDB and on PostgreSQL, and prints a Markdown table.

Each report is sent as a simple query, to the two servers alternately, and both must return the same rows.
The first execution is not timed. The tool replaces the schema `reports`.
"""

import argparse
import statistics
import sys
import time
import tomllib
from pathlib import Path

import psycopg

TRANSFER_COUNT = 1_000_000
BATCH_SIZE = 50_000
Connection = psycopg.Connection[tuple[object, ...]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tallydb", required=True, help="libpq connection string")
    parser.add_argument("--postgresql", required=True, help="libpq connection string")
    parser.add_argument("--repeat-count", type=int, default=5)
    parser.add_argument("--skip-load", action="store_true", help="use the tables of an earlier run")
    return parser.parse_args()


def load_ledger(connection: Connection, schema: list[str], batch: list[str]) -> None:
    for statement in schema:
        connection.execute(statement)
    for first_id in range(1, TRANSFER_COUNT, BATCH_SIZE):
        for statement in batch:
            connection.execute(statement.format(first_id=first_id, last_id=first_id + BATCH_SIZE - 1))
    connection.execute("VACUUM ANALYZE")


def measure_duration_ms(connection: Connection, query: str) -> float:
    start_time = time.monotonic()
    connection.execute(query)
    return (time.monotonic() - start_time) * 1000


def main() -> None:
    arguments = parse_arguments()
    definitions = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())
    connections = [psycopg.connect(server, autocommit=True, prepare_threshold=None)
                   for server in (arguments.tallydb, arguments.postgresql)]
    for connection in connections:
        connection.execute("SET search_path = reports; SET TimeZone = 'UTC'")
        if not arguments.skip_load:
            load_ledger(connection, definitions["schema"], definitions["batch"])
        connection.execute(definitions["session"])
    print("| Report | TallyDB, ms | PostgreSQL, ms | Ratio |\n|---|--:|--:|--:|")
    ratios = []
    for name, query in definitions["queries"].items():
        if connections[0].execute(query).fetchall() != connections[1].execute(query).fetchall():
            sys.exit(f"the servers return different rows for {name}")
        runs = [[measure_duration_ms(connection, query) for connection in connections]
                for _ in range(arguments.repeat_count)]
        tallydb_ms, postgresql_ms = (statistics.median(run[index] for run in runs) for index in (0, 1))
        ratios.append(tallydb_ms / postgresql_ms)
        print(f"| `{name}` | {tallydb_ms:,.2f} | {postgresql_ms:,.2f} | {ratios[-1]:.2f} |", flush=True)
    print(f"| Geometric mean | | | {statistics.geometric_mean(ratios):.2f} |")
