#!/usr/bin/python3
"""Measures several servers in alternating runs, and prints one JSON line for each run.

A server is LABEL:TYPE:PATH:CONNECTIONS[:KEY=VALUE]..., where TYPE is tallydb, postgresql or mysql, PATH is
the tallydb executable or a peer's bin directory, and CONNECTIONS is a comma-separated list. Example:

    compare.py --directory /var/tmp/compare --workloads transfer,mix \\
        TallyDB:tallydb:build/tallydb:3000 PostgreSQL:postgresql:/usr/lib/postgresql/15/bin:64,256

Each line of a --plan file is one measurement on the same loaded servers. It holds options from the group
"measurement", which override those of the command line.

MySQL runs the closed-loop workloads of workloads/transfer.lua, always with sysbench.
"""

import argparse
import contextlib
import copy
import dataclasses
import itertools
import json
import resource
import shlex
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import Result, Run, run_bench, run_pgbench, run_sysbench
from servers import SERVER_TYPES, WORKLOAD_DIRECTORY, MysqlServer, PostgresqlProtocolServer, Server

PORTS_PER_SERVER = 30
SYSBENCH_WORKLOADS = ["transfer", "transfer_uniform", "transfer_pipelined", "transfer_two_phase"]


@dataclasses.dataclass
class ServerSpecification:
    label: str
    server_type: type[Server]
    program_path: Path
    connection_counts: list[int]
    settings: dict[str, str]


def parse_server(text: str) -> ServerSpecification:
    try:
        label, type_name, path, counts, *assignments = text.split(":")
        return ServerSpecification(
            label,
            SERVER_TYPES[type_name],
            Path(path).resolve(strict=True),
            [int(count) for count in counts.split(",")],
            dict(assignment.split("=", 1) for assignment in assignments),
        )
    except (ValueError, KeyError, OSError) as error:
        raise argparse.ArgumentTypeError(f"{text!r} is not LABEL:TYPE:PATH:CONNECTIONS: {error}") from error


def add_measurement_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("measurement")
    group.add_argument("--workloads", default="transfer", help="comma-separated")
    group.add_argument("--clients", default="bench", choices=["bench", "pgbench", "bench,pgbench"])
    group.add_argument("--rates", default="0", help="transfers per second, comma-separated; 0: closed loop")
    group.add_argument(
        "--only", nargs="+", metavar="LABEL[:CONNECTIONS]", help="these servers, with these connection counts"
    )
    for name, default in [("runs", 3), ("warmup", 3), ("duration", 15)]:
        group.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("servers", type=parse_server, nargs="+", metavar="SERVER")
    parser.add_argument(
        "--directory", type=Path, required=True, help="created for the data, and then deleted"
    )
    parser.add_argument(
        "--tallydb",
        type=Path,
        default=WORKLOAD_DIRECTORY.parent / "build/tallydb",
        help="the executable whose bench command is the client",
    )
    parser.add_argument("--plan", type=Path, help="a file with one measurement on each line")
    for name, default in [("accounts", 10_000_000), ("base-port", 15600)]:
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    add_measurement_options(parser)
    arguments = parser.parse_args()
    if arguments.directory.exists():
        parser.error(f"--directory {arguments.directory} exists")
    return arguments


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


def measure_run(server: Server, run: Run, clients: list[str]) -> list[Result]:
    """Returns one result for each client that can send this workload to this server."""
    results = []
    if isinstance(server, MysqlServer) and run.workload in SYSBENCH_WORKLOADS and run.rate == 0:
        results.append({**run_sysbench(server, run), "client": "sysbench"})
        server.reset()
    for client in clients:
        if isinstance(server, PostgresqlProtocolServer) and (
            client == "bench" or (WORKLOAD_DIRECTORY / f"{run.workload}.pgbench").exists()
        ):
            results.append(
                {**(run_bench if client == "bench" else run_pgbench)(server, run), "client": client}
            )
            server.reset()
    return results


def load_server(server: Server, tallydb_path: Path, account_count: int) -> None:
    server.start()
    if isinstance(server, MysqlServer):
        server.load_accounts(account_count)
    elif isinstance(server, PostgresqlProtocolServer):
        run_bench(
            server,
            Run(
                tallydb_path,
                "transfer",
                account_count,
                connection_count=1,
                rate=0,
                warmup_seconds=0,
                duration_seconds=0,
            ),
        )
    server.reset()


def run_measurement(options: argparse.Namespace, servers: list[tuple[ServerSpecification, Server]]) -> int:
    """Returns the number of failed runs."""
    failure_count = 0
    for workload, rate, _, (specification, server) in itertools.product(
        options.workloads.split(","), map(int, options.rates.split(",")), range(options.runs), servers
    ):
        for count in select_connection_counts(specification, options.only):
            run = Run(
                options.tallydb, workload, options.accounts, count, rate, options.warmup, options.duration
            )
            labels = {
                "server": specification.label,
                "workload": workload,
                "rate_per_second": rate,
                "connection_count": count,
            }
            try:
                results = measure_run(server, run, options.clients.split(","))
            except SystemExit as failure:
                print(f"{labels}: {failure}", file=sys.stderr, flush=True)
                failure_count += 1
                continue
            for result in results:
                print(json.dumps({**labels, **result}), flush=True)
    return failure_count


def main() -> None:
    arguments = parse_arguments()
    plan = read_plan(arguments)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with contextlib.ExitStack() as cleanup:
        arguments.directory.mkdir()
        cleanup.callback(shutil.rmtree, arguments.directory)
        servers = []
        for index, specification in enumerate(arguments.servers):
            server = specification.server_type(
                specification.program_path,
                arguments.directory.resolve() / f"server{index}",
                arguments.base_port + index * PORTS_PER_SERVER,
                specification.settings,
            )
            cleanup.callback(server.stop)
            servers.append((specification, server))
        with ThreadPoolExecutor() as executor:
            loads = [
                executor.submit(load_server, server, arguments.tallydb, arguments.accounts)
                for _, server in servers
            ]
        for load in loads:
            load.result()
        if failure_count := sum(run_measurement(options, servers) for options in plan):
            raise SystemExit(f"{failure_count} runs failed")


if __name__ == "__main__":
    main()
