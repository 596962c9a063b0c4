"""Times loads, a restore, index builds and deletions. With --rate, transfers run beside each step.

Prints one JSON line for each step. PostgreSQL waits for two replicas here, as TallyDB does.
"""

import argparse
import contextlib
import functools
import json
import os
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from harness.launcher import launch_servers
from harness.monitoring import compute_steal_percent, read_steal_seconds
from harness.options import create_parser, parse_server
from harness.servers import PostgresqlProtocolServer, PostgresqlServer, run_command
from support.benchmark_process import BenchmarkProcess

ACCOUNT_COUNT = 200_000
SCHEMA = """
    CREATE TABLE holders (id bigint PRIMARY KEY, name text NOT NULL);
    CREATE TABLE entries (id bigint PRIMARY KEY, debit_account bigint NOT NULL,
        credit_account bigint NOT NULL, amount bigint NOT NULL CHECK (amount > 0), memo text,
        created_at timestamptz NOT NULL);
    CREATE INDEX ON entries (debit_account, created_at)"""
STEP_GROUPS = ["pgbench", "restore", "index", "delete", "transaction"]
# A name, the timed function, and a query that must be true afterwards.
Step = tuple[str, Callable[[], object], str]


class Client:
    def __init__(self, server: PostgresqlProtocolServer, program_directory: Path) -> None:
        self._variables = server.get_client_variables()
        self._program_directory = program_directory
        self.connection = self.connect()

    def connect(self) -> psycopg.Connection[tuple[object, ...]]:
        return psycopg.connect(
            " ".join(
                f"{'dbname' if name == 'PGDATABASE' else name[2:].lower()}={value}"
                for name, value in self._variables.items()
                if name != "PGTARGETSESSIONATTRS"
            ),
            target_session_attrs="read-write",
            autocommit=True,
        )

    def get_environment(self) -> dict[str, str]:
        return {**os.environ, **self._variables}

    def run_program(self, name: str, *arguments: object) -> None:
        run_command(self._program_directory / name, *arguments, environment=self._variables)

    def copy_file(self, table_name: str, path: Path) -> None:
        self.run_program("psql", "-Xc", f"\\copy {table_name} FROM '{path}'")

    def delete_rows(self, first_ids: range, connection_count: int) -> None:
        def run_statements(connection_index: int) -> None:
            with self.connect() as connection:
                for first_id in first_ids[connection_index::connection_count]:
                    connection.execute(
                        "DELETE FROM entries WHERE id >= %s AND id < %s",
                        (first_id, first_id + first_ids.step),
                    )

        with ThreadPoolExecutor(connection_count) as executor:
            list(executor.map(run_statements, range(min(connection_count, len(first_ids)))))


def write_entries(path: Path, row_count: int) -> None:
    with path.open("w") as file:
        for row_id in range(row_count):
            file.write(
                f"{row_id}\t{random.randrange(ACCOUNT_COUNT)}\t{random.randrange(ACCOUNT_COUNT)}\t"
                f"{row_id % 9973 + 1}\tpayment for order {random.getrandbits(39):012}\t"
                f"2025-01-01 00:00:{row_id * 60 / row_count:09.6f}+00\n"
            )


def generate_ledger_steps(client: Client, arguments: argparse.Namespace, path: Path) -> Iterator[Step]:
    execute, row_count = client.connection.execute, arguments.rows
    count_check = f"SELECT count(*) = {row_count} FROM entries"
    write_entries(path, row_count)
    execute(SCHEMA)
    execute(f"INSERT INTO holders SELECT id, 'holder ' || id FROM generate_series(0, {ACCOUNT_COUNT}) id")
    yield "copy", lambda: client.copy_file("entries", path), count_check
    if "restore" in arguments.steps:
        foreign_key = "ALTER TABLE entries ADD FOREIGN KEY (debit_account) REFERENCES holders"
        yield "foreign_key", lambda: execute(foreign_key), count_check
        client.run_program("pg_dump", "-Fc", "-Z0", "--no-security-labels", "-tentries|holders", "-f", path)
        execute("DROP TABLE entries, holders")
        database_name = client.connection.info.dbname
        yield "restore", lambda: client.run_program("pg_restore", "-ed", database_name, path), count_check
    if "index" in arguments.steps:
        for name, keyword in (("index", ""), ("concurrent_index", "CONCURRENTLY")):
            statement = f"CREATE INDEX {keyword} by_credit ON entries (credit_account, created_at)"
            yield name, functools.partial(execute, statement), (
                "SELECT count(*) FILTER (WHERE credit_account < 100) = "
                "(SELECT count(*) FROM entries WHERE credit_account < 100) FROM entries"
            )
            execute("DROP INDEX by_credit")
    if "delete" in arguments.steps:
        end_id = 0
        for batch_size in (100, 1000, 10_000, 100_000, row_count // 2):
            row_ids = range(end_id, end_id + max(batch_size, row_count // 10), batch_size)
            end_id += len(row_ids) * batch_size
            yield (
                f"delete_{len(row_ids)}x{batch_size}",
                functools.partial(client.delete_rows, row_ids, arguments.deleters),
                f"SELECT count(*) = {max(0, row_count - end_id)} FROM entries",
            )


def generate_steps(client: Client, arguments: argparse.Namespace) -> Iterator[Step]:
    """Does the untimed preparation of each step before it yields that step."""
    path = arguments.directory / "input"
    if "pgbench" in arguments.steps:
        scale = max(1, arguments.rows // 100_000)
        yield "pgbench", lambda: client.run_program("pgbench", "-iqs", scale), (
            f"SELECT count(*) = {scale * 100_000} FROM pgbench_accounts"
        )
    if {"restore", "index", "delete"} & set(arguments.steps):
        yield from generate_ledger_steps(client, arguments, path)
    if "transaction" in arguments.steps:
        row_count = (arguments.size_mb << 20) // 1000
        with path.open("w") as file:
            file.writelines(f"{row_id}\t{random.randbytes(500).hex()}\n" for row_id in range(row_count))
        client.connection.execute("CREATE TABLE documents (id bigint PRIMARY KEY, content text)")
        yield "transaction", lambda: client.copy_file("documents", path), (
            f"SELECT count(*) = {row_count} FROM documents"
        )


def measure_step(client: Client, step: Step, arguments: argparse.Namespace) -> dict[str, object]:
    name, run_step, check_query = step
    with contextlib.ExitStack() as cleanup:
        if arguments.rate:
            options = {option: vars(arguments)[option] for option in ("rate", "connections", "accounts")}
            transfers = cleanup.enter_context(
                BenchmarkProcess(client, arguments.tallydb, workload="mix", **options)
            )
            transfers.wait_for_commits()
        start_time, steal_seconds = time.monotonic(), read_steal_seconds()
        run_step()
        seconds = time.monotonic() - start_time
        result: dict[str, object] = {"step": name, "seconds": round(seconds, 2)}
        result["steal_percent"] = compute_steal_percent(steal_seconds, seconds)
        if arguments.rate:
            report = transfers.finish()
            result |= {field: round(report[field]) for field in ("p99_ms", "maximum_ms")}
    assert client.connection.execute(check_query).fetchall() == [(True,)], f"{name}: {check_query} is false"
    return result


def main() -> None:
    parser = create_parser(
        __doc__, runs=3, rows=2_000_000, size_mb=500, rate=0, connections=64, accounts=100_000, deleters=1
    )
    parser.add_argument("servers", type=parse_server, nargs="+", metavar="LABEL:TYPE:PATH:1[:KEY=VALUE]")
    parser.add_argument("--steps", nargs="+", choices=STEP_GROUPS, default=STEP_GROUPS)
    parser.add_argument(
        "--client-directory", type=Path, default=Path("/usr/bin"), help="has psql, pgbench and pg_dump"
    )
    arguments = parser.parse_args()
    for specification in arguments.servers * arguments.runs:
        if specification.server_type is PostgresqlServer:
            specification.settings.setdefault("synchronous_standby_names", "'ANY 2 (*)'")
        with launch_servers(arguments, [specification]) as [(_, server)]:
            assert isinstance(server, PostgresqlProtocolServer), f"{specification.label} has another protocol"
            client = Client(server, arguments.client_directory)
            for step in generate_steps(client, arguments):
                result = measure_step(client, step, arguments)
                print(json.dumps({"server": specification.label, **result}), flush=True)
