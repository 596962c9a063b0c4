"""Times logical replication of the ledger: the copy, a backlog, the lag under load, and a cutover.

Each PAIR is SOURCE:TARGET, with `tallydb` or `postgresql` on each side. The pair `publishing` instead
compares the source's commit rate without and with a publication of every table.
"""

import argparse
import dataclasses
import json
import re
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from psycopg.conninfo import make_conninfo

from harness.clients import Run, check_equal, run_bench
from harness.launcher import launch_servers, launch_tallydb
from harness.monitoring import compute_steal_percent, read_steal_seconds
from harness.options import create_parser
from harness.servers import (SERVER_TYPES, WORKLOAD_DIRECTORY, PostgresqlProtocolServer, ServerSpecification,
                             run_command)

LEDGER_ROWS = """INSERT INTO transfers SELECT -n, n % 99991, n % 997, 1, md5(n::text)
    FROM generate_series({0}, {0} + 99999) n"""


def query_text(server: PostgresqlProtocolServer, query: str) -> str:
    return run_command("psql", "-XAt", "-c", query, environment=server.get_client_variables()).strip()


def format_connection_string(server: PostgresqlProtocolServer) -> str:
    variables = server.get_client_variables()
    return str(make_conninfo(host=variables["PGHOST"], port=variables["PGPORT"], user=variables["PGUSER"],
                             dbname=variables["PGDATABASE"], password=variables.get("PGPASSWORD"),
                             target_session_attrs="primary"))


def wait_for_query(server: PostgresqlProtocolServer, query: str) -> None:
    with psycopg.connect(format_connection_string(server), autocommit=True) as connection:
        while not connection.execute(query).fetchall():
            time.sleep(0.01)


def time_catch_up(source: PostgresqlProtocolServer, target: PostgresqlProtocolServer) -> float:
    start_time, lsn = time.monotonic(), query_text(source, "SELECT pg_current_wal_flush_lsn()")
    wait_for_query(target, f"SELECT 1 FROM pg_stat_subscription WHERE latest_end_lsn >= '{lsn}'")
    return time.monotonic() - start_time


def measure_pair(source: PostgresqlProtocolServer, target: PostgresqlProtocolServer, run: Run,
                 arguments: argparse.Namespace) -> dict[str, object]:
    def run_migrate(*options: str) -> str:
        return run_command(arguments.tallydb, "migrate", *options, "--source",
                           format_connection_string(source), "--target", format_connection_string(target))

    result: dict[str, object] = {}
    run_bench(source, dataclasses.replace(run, duration_seconds=0), checks_ledger=False)
    source.run_sql(*(LEDGER_ROWS.format(first) for first in range(1, arguments.rows, 100_000)))
    source.finish_load()
    target.run_sql((WORKLOAD_DIRECTORY / "schema.sql").read_text())
    size_bytes = int(query_text(source, "SELECT pg_table_size('accounts') + pg_table_size('transfers')"))
    start_time = time.monotonic()
    run_migrate("start", "--existing-schema", "--table", "accounts", "--table", "transfers")
    seconds = time.monotonic() - start_time
    result["copied_rows_per_second"] = round((arguments.accounts + arguments.rows) / seconds)
    result["copied_mb_per_second"] = round(size_bytes / 1e6 / seconds)

    target.run_sql("ALTER SUBSCRIPTION migration DISABLE")
    commit_count = run_bench(source, run, checks_ledger=False)["commit_count"]
    target.run_sql("ALTER SUBSCRIPTION migration ENABLE")
    result["applied_per_second"] = round(commit_count / time_catch_up(source, target))

    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_bench, source, dataclasses.replace(run, rate=arguments.rate), False)
        lags = []
        while not load.done():
            lags.append(time_catch_up(source, target))
    result["commits_per_second"] = round(load.result()["commits_per_second"])
    result["median_and_maximum_lag_ms"] = [round(1000 * statistics.median(lags)), round(1000 * max(lags))]

    if source.program_path != target.program_path or source.program_path == arguments.tallydb:
        result["cutover_ms"] = int(re.findall(r"(\d+) ms", run_migrate("cutover"))[0])
    start_time = time.monotonic()
    compared_count = int(run_migrate("compare").split()[0])
    result["compared_rows_per_second"] = round(compared_count / (time.monotonic() - start_time))
    check_equal("the number of rows", compared_count,
                arguments.accounts + arguments.rows + commit_count + load.result()["commit_count"])
    return result


def measure_publishing(run: Run, arguments: argparse.Namespace) -> dict[str, object]:
    rates: dict[str, list[int]] = {"unpublished": [], "published": []}
    with launch_tallydb(arguments, node_count=arguments.nodes) as server:
        run_bench(server, dataclasses.replace(run, duration_seconds=0))
        for label in [*rates] * 3:
            server.run_sql("DROP PUBLICATION IF EXISTS ledger")
            if label == "published":
                server.run_sql("CREATE PUBLICATION ledger FOR ALL TABLES")
            rates[label].append(round(run_bench(server, run)["commits_per_second"]))
            server.reset()
    return dict(rates)


def main() -> None:
    parser = create_parser(__doc__, nodes=4, accounts=1_000_000, rows=5_000_000, connections=256,
                           rate=40_000, seconds=10)
    parser.add_argument("pairs", nargs="+", metavar="PAIR")
    parser.add_argument("--postgresql", type=Path, help="PostgreSQL's bin directory")
    arguments = parser.parse_args()
    run = Run(arguments.tallydb, "transfer", arguments.accounts, arguments.connections, 0, 0,
              arguments.seconds)
    settings: dict[str, dict[str, object]] = {
        "tallydb": {}, "postgresql": {"wal_level": "logical", "wal_retrieve_retry_interval": "'50ms'"}}
    if arguments.nodes == 1:
        settings["postgresql"]["synchronous_standby_names"] = "''"
    for pair in arguments.pairs:
        start_time, steal_seconds = time.monotonic(), read_steal_seconds()
        if pair == "publishing":
            result = measure_publishing(run, arguments)
        else:
            specifications = [
                ServerSpecification(name, SERVER_TYPES[name], getattr(arguments, name), [], settings[name])
                for name in pair.split(":")]
            with launch_servers(arguments, specifications, arguments.nodes) as [(_, source), (_, target)]:
                assert isinstance(source, PostgresqlProtocolServer)
                assert isinstance(target, PostgresqlProtocolServer)
                result = measure_pair(source, target, run, arguments)
        result["steal_percent"] = compute_steal_percent(steal_seconds, time.monotonic() - start_time)
        print(json.dumps({"pair": pair, **result}), flush=True)
