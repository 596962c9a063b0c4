"""Times each kind of SQL statement on TallyDB and on PostgreSQL, and prints a Markdown table.

Each statement of time_statements.toml runs on one connection through pgbench, as a prepared statement, on
the two servers alternately. Before it is timed, both servers must return the same rows for it. The tool
replaces the tables timing_accounts, timing_entries and timing_scratch.
"""

import argparse
import re
import statistics
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Sequence
from pathlib import Path

import psycopg

ENTRIES_PER_ACCOUNT = 10
RANGE_ROW_COUNT = 100


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tallydb", required=True, help="libpq connection string")
    parser.add_argument("--postgresql", required=True, help="libpq connection string")
    parser.add_argument("--entry-count", type=int, default=1_000_000, help="at least 1000")
    parser.add_argument("--seconds", type=int, default=1, help="duration of each run")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--filter", default="", help="regular expression that selects statements by name")
    parser.add_argument("--skip-load", action="store_true", help="use the tables of an earlier run")
    parser.add_argument("--pgbench", default="/usr/lib/postgresql/15/bin/pgbench")
    return parser.parse_args()


def insert_sizes(statement: str, entry_count: int) -> str:
    return statement.format(entry_count=entry_count, account_count=entry_count // ENTRIES_PER_ACCOUNT)


def get_sample_result(connection_string: str, statement: str) -> object:
    """Returns the row count and rows of `statement` for fixed values, and rolls it back."""
    for name, value in {"account": 7, "entry": 123, "fresh": -1000}.items():
        statement = statement.replace(f":{name}", f"({value})")
    with psycopg.connect(connection_string) as connection:
        cursor = connection.execute(statement)
        result = (cursor.rowcount, cursor.fetchall() if cursor.description else None)
        connection.rollback()
    return result


def measure_latency_us(arguments: argparse.Namespace, connection_string: str, statement: str) -> float:
    with tempfile.NamedTemporaryFile("w", suffix=".sql") as script:
        script.write(
            f"\\set account random(1, {arguments.entry_count // ENTRIES_PER_ACCOUNT})\n"
            f"\\set entry random(1, {arguments.entry_count - RANGE_ROW_COUNT})\n"
            f"\\set fresh random(1000000000, 4000000000000000000)\n{statement};\n"
        )
        script.flush()
        options = ["-n", "-M", "prepared", "-T", str(arguments.seconds), "-f", script.name]
        output = subprocess.check_output([arguments.pgbench, *options, connection_string], text=True)
    return 1e6 / float(re.findall(r"tps = ([0-9.]+)", output)[0])


def format_latencies(latencies: Sequence[float]) -> str:
    return f"{statistics.median(latencies):,.0f} ({min(latencies):,.0f} to {max(latencies):,.0f})"


def main() -> None:
    arguments = parse_arguments()
    definitions = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())
    servers = [arguments.tallydb, arguments.postgresql]
    for server in [] if arguments.skip_load else servers:
        with psycopg.connect(server, autocommit=True) as connection:
            for statement in definitions["schema"]:
                connection.execute(insert_sizes(statement, arguments.entry_count))
    statements = {
        name: insert_sizes(text, arguments.entry_count)
        for name, text in definitions["statements"].items()
        if re.search(arguments.filter, name)
    }
    for name, statement in statements.items():
        if get_sample_result(servers[0], statement) != get_sample_result(servers[1], statement):
            sys.exit(f"the servers return different results for {name!r}")
    print("| Statement | TallyDB, µs | PostgreSQL, µs | Speedup |\n|---|--:|--:|--:|")
    for name, statement in statements.items():
        runs = [
            [measure_latency_us(arguments, server, statement) for server in servers]
            for _ in range(arguments.repeat_count)
        ]
        tallydb_latencies, postgresql_latencies = zip(*runs)
        speedup = statistics.median(postgresql_latencies) / statistics.median(tallydb_latencies)
        cells = [name, format_latencies(tallydb_latencies), format_latencies(postgresql_latencies)]
        print(f"| {' | '.join(cells)} | {speedup:.2f} |", flush=True)
