"""Measures several servers in alternating runs, and prints one JSON line for each run.

A server is LABEL:TYPE:PATH:CONNECTIONS[:KEY=VALUE]..., where TYPE is tallydb, postgresql or mysql, PATH is
the tallydb executable or a peer's bin directory, and CONNECTIONS is a comma-separated list. Example:

    run.py compare --directory /var/tmp/compare --workloads transfer,mix \\
        TallyDB:tallydb:build/tallydb:3000 PostgreSQL:postgresql:/usr/lib/postgresql/15/bin:64,256

Each line of a --plan file is one measurement on the same loaded servers. It holds options from the group
"measurement", which override those of the command line.

MySQL runs the closed-loop workloads of workloads/transfer.lua, always with sysbench.

A run whose CPU steal exceeds --steal-limit is repeated once, while --repeat-budget lasts. Both attempts are
printed, and the one with more steal has "is_superseded".
"""

import argparse
import copy
import dataclasses
import itertools
import json
import operator
import os
import shlex
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.clients import (
    TABLE_PREFIXES,
    Result,
    Run,
    check_ledger,
    run_bench,
    run_pgbench,
    run_sysbench,
)
from harness.launcher import launch_servers
from harness.monitoring import compute_steal_percent, read_steal_seconds
from harness.options import create_parser, parse_server
from harness.servers import (
    WORKLOAD_DIRECTORY,
    MysqlServer,
    PostgresqlProtocolServer,
    PostgresqlServer,
    Server,
    ServerSpecification,
)


def add_measurement_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("measurement")
    group.add_argument("--workloads", default="transfer", help="comma-separated")
    group.add_argument("--clients", default="bench", choices=["bench", "pgbench", "bench,pgbench"])
    group.add_argument("--rates", default="0", help="transfers per second, comma-separated; 0: closed loop")
    group.add_argument(
        "--only", nargs="+", metavar="LABEL[:CONNECTIONS]", help="these servers, with these connection counts"
    )
    group.add_argument("--discard", action="store_true", help="print nothing: the runs only warm the servers")
    group.add_argument(
        "--postgresql-settings", nargs="+", default=[], metavar="KEY=VALUE", help="for PostgreSQL's sessions"
    )
    for name, default in [("runs", 3), ("warmup", 3), ("duration", 15)]:
        group.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, accounts=10_000_000)
    parser.add_argument("servers", type=parse_server, nargs="+", metavar="SERVER")
    parser.add_argument("--plan", type=Path, help="a file with one measurement on each line")
    parser.add_argument("--steal-limit", type=float, default=3, help="percent; default: 3")
    parser.add_argument("--repeat-budget", type=float, default=600, help="seconds in all; default: 600")
    add_measurement_options(parser)
    return parser.parse_args()


def read_plan(arguments: argparse.Namespace) -> list[argparse.Namespace]:
    if not arguments.plan:
        return [arguments]
    parser = argparse.ArgumentParser(prog=str(arguments.plan))
    add_measurement_options(parser)
    lines = [shlex.split(line, comments=True) for line in arguments.plan.read_text().splitlines()]
    return [parser.parse_args(words, copy.copy(arguments)) for words in lines if words]


def select_connection_counts(specification: ServerSpecification, selection: list[str] | None) -> list[int]:
    for item in selection or [specification.label]:
        label, _, counts = item.partition(":")
        if label == specification.label:
            return [int(count) for count in counts.split(",")] if counts else specification.connection_counts
    return []


def select_clients(server: Server, run: Run, clients: list[str]) -> list[str]:
    """Returns the clients that can send this workload to this server."""
    has_script = (WORKLOAD_DIRECTORY / f"{run.workload}.pgbench").exists()
    if isinstance(server, MysqlServer):
        return ["sysbench"] if has_script and run.rate == 0 else []
    return [client for client in clients if client == "bench" or has_script]


def measure_attempt(server: Server, run: Run, client: str) -> Result:
    os.sync()  # Otherwise this run pays for the previous server's dirty pages.
    initial_steal_seconds = read_steal_seconds()
    try:
        if isinstance(server, PostgresqlProtocolServer):
            if client == "bench":
                result = run_bench(server, run, checks_ledger=False)
            else:
                result = run_pgbench(server, run)
            check_ledger(server, run, result["commit_count"])
        elif isinstance(server, MysqlServer):
            result = run_sysbench(server, run)
        load_seconds = run.warmup_seconds + run.duration_seconds
        return {**result, "steal_percent": compute_steal_percent(initial_steal_seconds, load_seconds)}
    finally:
        server.reset()


@dataclasses.dataclass
class StealPolicy:
    limit_percent: float
    remaining_seconds: float

    def measure_run(self, server: Server, run: Run, client: str) -> list[Result]:
        """Returns one or two attempts. The choice between two ignores their rates and latencies."""
        attempts = [measure_attempt(server, run, client)]
        if attempts[0]["steal_percent"] > self.limit_percent and self.remaining_seconds > 0:
            start_time = time.monotonic()
            attempts.append(measure_attempt(server, run, client))
            self.remaining_seconds -= time.monotonic() - start_time
            max(attempts, key=operator.itemgetter("steal_percent"))["is_superseded"] = True
        return attempts


def load_server(server: Server, arguments: argparse.Namespace, workloads: set[str]) -> None:
    if isinstance(server, PostgresqlServer):
        server.run_sql(server.FILLFACTOR_TRIGGER_SQL)
    if isinstance(server, MysqlServer):
        server.load_accounts(arguments.accounts)
    elif isinstance(server, PostgresqlProtocolServer):
        for workload in ["transfer", *workloads.intersection(TABLE_PREFIXES)]:
            empty_run = Run(arguments.tallydb, workload, arguments.accounts, 1, 0, 0, 0)
            run_bench(server, empty_run, checks_ledger=False)
            server.version_sums[TABLE_PREFIXES.get(workload, "")] = 0
    server.finish_load()


def run_measurement(
    options: argparse.Namespace, servers: list[tuple[ServerSpecification, Server]], policy: StealPolicy
) -> int:
    """Returns the number of failed runs."""
    for _, server in servers:
        if isinstance(server, PostgresqlServer):
            server.set_session_defaults(options.postgresql_settings)
    failure_count = 0
    for workload, _, rate, (specification, server) in itertools.product(
        options.workloads.split(","), range(options.runs), map(int, options.rates.split(",")), servers
    ):
        for count in select_connection_counts(specification, options.only):
            run = Run(
                options.tallydb, workload, options.accounts, count, rate, options.warmup, options.duration
            )
            for client in select_clients(server, run, options.clients.split(",")):
                labels = {
                    "server": specification.label,
                    "workload": workload,
                    "client": client,
                    "rate_per_second": rate,
                    "connection_count": count,
                }
                try:
                    if options.discard:
                        measure_attempt(server, run, client)
                        continue
                    for result in policy.measure_run(server, run, client):
                        print(json.dumps({**labels, **result}), flush=True)
                except SystemExit as failure:
                    print(f"{labels}: {failure}", file=sys.stderr, flush=True)
                    failure_count += 1
    return failure_count


def main() -> None:
    arguments = parse_arguments()
    plan = read_plan(arguments)
    with launch_servers(arguments, arguments.servers) as servers:
        workloads = {workload for options in plan for workload in options.workloads.split(",")}
        with ThreadPoolExecutor() as executor:
            loads = [executor.submit(load_server, server, arguments, workloads) for _, server in servers]
        for load in loads:
            load.result()
        policy = StealPolicy(arguments.steal_limit, arguments.repeat_budget)
        if failure_count := sum(run_measurement(options, servers, policy) for options in plan):
            raise SystemExit(f"{failure_count} runs failed")
