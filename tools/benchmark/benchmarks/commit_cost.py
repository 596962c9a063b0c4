"""Compares the closed-loop rate and the CPU time per commit of servers, directly and through `tallydb proxy`.

Servers are written as for `run.py compare`, and alternate. --tallydb is the client and the proxy. A commit of
each server waits for three disks. Only TallyDB uses TLS.

A case is WORKLOAD:ROW_LOCKING:ROUTE[:LABEL,...]. ROUTE is direct or proxy, and the labels select servers. An
empty ROW_LOCKING is the workload's default. The cases must share the tables of `transfer`, or those of
`ledger_function`. The tool prints each run, checks the ledger of every node, and prints the runs by case.
"""

import argparse
import collections
import dataclasses
import itertools
import os
from concurrent.futures import ThreadPoolExecutor

from benchmarks import cpu_budget, ledger_variants
from harness.clients import Result, Run, check_equal, check_ledger, run_bench
from harness.launcher import launch_servers
from harness.monitoring import compute_steal_percent, read_steal_seconds, read_thread_times
from harness.options import create_parser, parse_server
from harness.servers import PostgresqlProtocolServer, PostgresqlServer, TallydbServer
from support.proxy_process import ProxyProcess

CACHE_FILL_CONNECTION_COUNT = 64
# Maps each printed key of a result to its label and its format.
COLUMNS = {
    "commits_per_second": ("commits/s", ".0f"),
    "p99_ms": ("p99", ".0f"),
    "primary_cpu_us": ("primary", ".0f"),
    "replica_cpu_us": ("replica", ".0f"),
    "proxy_cpu_us": ("proxy", ".0f"),
    "steal_percent": ("steal", ".1f"),
}


@dataclasses.dataclass
class Case:
    workload: str
    row_locking: str
    route: str
    labels: str = ""

    def uses_postings(self) -> bool:
        return self.workload in ("ledger_function", "ledger_interactive")


def parse_case(text: str) -> Case:
    fields = text.split(":")
    if len(fields) not in (3, 4) or fields[2] not in ("direct", "proxy"):
        raise argparse.ArgumentTypeError(f"{text!r} is not WORKLOAD:ROW_LOCKING:direct|proxy[:LABEL,...]")
    return Case(*fields)


def make_empty_run(arguments: argparse.Namespace) -> Run:
    return Run(arguments.tallydb, "transfer", arguments.accounts, 1, 0, 0, 0)


def load_server(server: PostgresqlProtocolServer, arguments: argparse.Namespace) -> int:
    """Loads the tables and fills the caches. Returns the number of commits."""
    if arguments.cases[0].uses_postings():
        workload = "ledger_function"
        ledger_variants.load_server(server, arguments)
    else:
        workload = "transfer_uniform"
        if isinstance(server, PostgresqlServer):
            server.run_sql(server.FILLFACTOR_TRIGGER_SQL)
        run_bench(server, make_empty_run(arguments), checks_ledger=False)
        server.finish_load()
    # PostgreSQL logs each page whole at its first change after a checkpoint.
    seconds = arguments.postgresql_warmup if isinstance(server, PostgresqlServer) else arguments.warmup
    run = Run(arguments.tallydb, workload, arguments.accounts, CACHE_FILL_CONNECTION_COUNT, 0, 0, seconds)
    return int(run_bench(server, run, checks_ledger=False)["commit_count"])


def measure_case(
    server: PostgresqlProtocolServer, arguments: argparse.Namespace, case: Case, connection_count: int
) -> Result:
    os.sync()  # Otherwise this run pays for the previous server's dirty pages.
    run = Run(
        arguments.tallydb, case.workload, arguments.accounts, connection_count, 0, arguments.warmup,
        arguments.duration,
    )
    if not isinstance(server, TallydbServer):
        steal_seconds = read_steal_seconds()
        result = run_bench(server, run, checks_ledger=False)
        load_seconds = arguments.warmup + arguments.duration
        return {**result, "steal_percent": compute_steal_percent(steal_seconds, load_seconds)}
    run.row_locking = case.row_locking
    if case.route == "direct":
        return cpu_budget.measure_run(server, run, ["--sslmode=require"])[0]
    with ProxyProcess(
        server.group,
        "--sslmode=require",
        f"--threads={arguments.proxy_threads}",
        f"--connections={arguments.proxy_connections}",
        executable=arguments.tallydb,
    ) as proxy:
        options = ["--sslmode=disable", f"--port={proxy.get_environment()['PGPORT']}"]
        result = cpu_budget.measure_run(server, run, options)[0]
        proxy_nanoseconds = sum(times[0] for times in read_thread_times(proxy.get_pid()).values())
    return {**result, "proxy_cpu_us": proxy_nanoseconds / 1000 / result["commit_count"]}


def check_server(server: PostgresqlProtocolServer, arguments: argparse.Namespace, commit_count: int) -> None:
    if not arguments.cases[0].uses_postings():
        return check_ledger(server, make_empty_run(arguments), commit_count)
    ledger_variants.run_empty_benchmark(server, arguments, checks_ledger=True)
    for (row_count,) in server.query_nodes("SELECT count(*) FROM ledger_transfers"):
        check_equal("the number of ledger rows", int(row_count), commit_count)


def format_results(results: list[Result]) -> str:
    return " ".join(
        f"{label}={','.join(format(result[key], number_format) for result in results)}"
        for key, (label, number_format) in COLUMNS.items()
        if key in results[0]
    )


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(
        __doc__, accounts=10_000_000, runs=3, warmup=2, postgresql_warmup=20, duration=7, proxy_threads=4,
        proxy_connections=8,
    )
    parser.add_argument("servers", type=parse_server, nargs="+", metavar="SERVER")
    parser.add_argument("--cases", type=parse_case, nargs="+", required=True, metavar="CASE")
    arguments = parser.parse_args()
    if len({case.uses_postings() for case in arguments.cases}) > 1:
        parser.error("--cases has workloads with different tables")
    arguments.set.append(("tls_mode", "optional"))
    for specification in arguments.servers:
        if specification.server_type is PostgresqlServer:
            specification.settings.setdefault("synchronous_standby_names", "'ANY 2 (*)'")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    with launch_servers(arguments, arguments.servers) as launched_servers, ThreadPoolExecutor() as executor:
        servers = {}
        for specification, launched_server in launched_servers:
            if not isinstance(launched_server, PostgresqlProtocolServer):
                raise SystemExit(f"server {specification.label} does not use the PostgreSQL protocol")
            servers[launched_server] = specification
        commit_counts = dict(zip(servers, executor.map(load_server, servers, itertools.repeat(arguments))))
        results = collections.defaultdict(list)
        for _, case, server in itertools.product(range(arguments.runs), arguments.cases, servers):
            label = servers[server].label
            if case.labels and label not in case.labels.split(","):
                continue
            for connection_count in servers[server].connection_counts:
                result = measure_case(server, arguments, case, connection_count)
                commit_counts[server] += result["commit_count"]
                name = f"{case.workload}:{case.row_locking}:{case.route} {label}:{connection_count}"
                results[name].append(result)
                print(name, format_results([result]), flush=True)
        list(executor.map(lambda server: check_server(server, arguments, commit_counts[server]), servers))
        print("the ledger of every node is correct; CPU times are microseconds per commit")
        for name, case_results in results.items():
            print(name, format_results(case_results))
