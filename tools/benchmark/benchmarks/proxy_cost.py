"""Compares the CPU time per commit of servers, with direct TLS connections and through `tallydb proxy`.

Servers are written as for `run.py compare`, and alternate. --tallydb is the client and the proxy.
"""

import argparse
import contextlib
import itertools
import json

from harness.clients import Run, make_bench_command, run_bench
from harness.launcher import launch_servers
from harness.monitoring import compute_steal_percent, find_primary, read_steal_seconds, read_thread_times
from harness.options import create_parser, parse_server
from harness.servers import TallydbServer, run_command
from support.proxy_process import ProxyProcess


def read_cpu_microseconds(pid: int) -> float:
    return sum(times[0] for times in read_thread_times(pid).values()) / 1000


def measure_case(
    arguments: argparse.Namespace, server: TallydbServer, connection_count: int, case: str
) -> str:
    """The CPU times include the logins."""
    workload, rate, route = case.split(":")
    run = Run(
        arguments.tallydb, workload, arguments.accounts, connection_count, int(rate), 1, arguments.duration
    )
    variables = {**server.get_client_variables(), "PGSSLMODE": "require"}
    pids = {"primary": find_primary(server.directory)[1]}
    with contextlib.ExitStack() as cleanup:
        if route == "proxy":
            proxy = cleanup.enter_context(
                ProxyProcess(
                    server.group,
                    "--sslmode=require",
                    f"--threads={arguments.proxy_threads}",
                    f"--connections={arguments.proxy_connections}",
                    executable=arguments.tallydb,
                )
            )
            variables.update(PGPORT=proxy.get_environment()["PGPORT"], PGSSLMODE="disable")
            pids["proxy"] = proxy.get_pid()
        steal_seconds = read_steal_seconds()
        initial_times = {name: read_cpu_microseconds(pid) for name, pid in pids.items()}
        result = json.loads(run_command(*make_bench_command(run), "--no-check", environment=variables))
        costs = [
            f"{name}={(read_cpu_microseconds(pid) - initial_times[name]) / result['commit_count']:.0f}us"
            for name, pid in pids.items()
        ]
    return (
        f"{result['commits_per_second']:.0f}/s p50={result['p50_ms']:.1f} p99={result['p99_ms']:.1f} "
        f"{' '.join(costs)} steal={compute_steal_percent(steal_seconds, arguments.duration)}%"
    )


def main() -> None:
    parser = create_parser(
        __doc__, accounts=500_000, runs=3, duration=10, node_count=4, proxy_threads=4, proxy_connections=4
    )
    parser.add_argument("servers", type=parse_server, nargs="+", metavar="SERVER")
    parser.add_argument(
        "--cases", nargs="+", default=["mix:0:direct", "mix:0:proxy"], metavar="WORKLOAD:RATE:ROUTE"
    )
    arguments = parser.parse_args()
    arguments.set.append(("tls_mode", "optional"))
    empty_runs = [
        Run(arguments.tallydb, workload, arguments.accounts, 1, 0, 0, 0)
        for workload in {case.split(":")[0] for case in arguments.cases}
    ]
    with launch_servers(arguments, arguments.servers, arguments.node_count) as launched_servers:
        servers = {
            server: options for options, server in launched_servers if isinstance(server, TallydbServer)
        }
        for server, run in itertools.product(servers, empty_runs):
            run_bench(server, run, checks_ledger=False)
            server.finish_load()
        for _, case, server in itertools.product(range(arguments.runs), arguments.cases, servers):
            line = measure_case(arguments, server, servers[server].connection_counts[0], case)
            print(case, servers[server].label, line, flush=True)
        for server, run in itertools.product(servers, empty_runs):
            run_command(*make_bench_command(run), environment=server.get_client_variables())
        print("the balances of every server match its ledger")
