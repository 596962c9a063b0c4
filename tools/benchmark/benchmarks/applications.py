"""Compares servers on the application workloads and standard benchmarks in application_suites/.

Servers are written as for `run.py compare`. They alternate, and each suite's checks run after every pattern.
A commit of either server waits for the same number of disks. The tool prints each run, and then a Markdown
table of the medians and ranges, with the ratio of the first server to the last.

A suite has these keys:
  load_commands  programs that create tables
  schema         SQL statements that create tables
  checks         queries that must return true
  variables      the first lines of each script
  patterns       pgbench scripts, in which \\repeat N ... \\endrepeat is unrolled
  commands       pgbench or sysbench command lines
"""

import argparse
import collections
import os
import re
import statistics
import sys
import tomllib
from pathlib import Path
from typing import Any

from harness.launcher import launch_servers
from harness.monitoring import compute_steal_percent, read_steal_seconds
from harness.options import create_parser, parse_server
from harness.servers import (
    GROUP_SIZE,
    HOST,
    WORKLOAD_DIRECTORY,
    PostgresqlProtocolServer,
    PostgresqlServer,
    run_command,
)

Suite = dict[str, Any]

SUITES: dict[str, Suite] = {
    path.stem: {"patterns": {}, "commands": {}, **tomllib.loads(path.read_text())}
    for path in sorted(Path(__file__).with_name("application_suites").glob("*.toml"))
}
CLIENT_THREAD_COUNT = max(4, len(os.sched_getaffinity(0)) // 4)


def list_patterns(suite: Suite) -> list[str]:
    return [*suite["patterns"], *suite["commands"]]


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, node_count=GROUP_SIZE, account_count=1_000_000, seconds=5, repeat_count=3)
    parser.add_argument("servers", type=parse_server, nargs="+", metavar="SERVER")
    names = [*SUITES, *(pattern for suite in SUITES.values() for pattern in list_patterns(suite))]
    parser.add_argument("--patterns", nargs="+", choices=names, default=names, help="patterns or suites")
    parser.add_argument("--protocol", choices=["simple", "extended", "prepared"], default="prepared")
    arguments = parser.parse_args()
    if arguments.account_count < 100_000:
        parser.error("--account-count must be at least 100000")
    return arguments


def run_client(
    arguments: argparse.Namespace, server: PostgresqlProtocolServer, command_line: str, script: str = ""
) -> str:
    variables = server.get_client_variables()
    program, *options = (word.format(workloads=WORKLOAD_DIRECTORY) for word in command_line.split())
    if program == "sysbench":
        options += [
            "--db-driver=pgsql",
            f"--pgsql-host={HOST}",
            f"--pgsql-port={server.ports[0]}",
            f"--pgsql-user={variables['PGUSER']}",
            f"--pgsql-password={variables.get('PGPASSWORD', '')}",
            f"--pgsql-db={variables['PGDATABASE']}",
            f"--table-size={arguments.account_count}",
        ]
    return run_command(program, *options, environment=variables, input_text=script)


def load_tables(arguments: argparse.Namespace, server: PostgresqlProtocolServer, suite: Suite) -> None:
    for command_line in suite.get("load_commands", []):
        run_client(arguments, server, command_line)
    statements = [text.format(account_count=arguments.account_count) for text in suite.get("schema", [])]
    server.run_sql(*statements, "VACUUM ANALYZE")
    server.finish_load()


def measure_rate(
    arguments: argparse.Namespace, server: PostgresqlProtocolServer, suite: Suite, pattern: str,
    connection_count: int,
) -> float:
    """Returns the completed scripts per second."""
    command_line = suite["commands"].get(pattern, "pgbench --file=-")
    if command_line.startswith("sysbench"):
        command_line += f" --threads={connection_count} --time={arguments.seconds} run"
        output = run_client(arguments, server, command_line)
        return float(re.findall(r"transactions: +\d+ +\(([0-9.]+)", output)[0])
    script = re.sub(
        r"(?s)\\repeat (\d+)\n(.*?)\\endrepeat\n",
        lambda match: match[2] * int(match[1]),
        suite.get("variables", "") + suite["patterns"].get(pattern, ""),
    )
    command_line += (
        f" --no-vacuum --protocol={arguments.protocol} --client={connection_count}"
        f" --jobs={min(connection_count, CLIENT_THREAD_COUNT)} --time={arguments.seconds} --max-tries=100"
        f" --random-seed=rand --define=account_count={arguments.account_count}"
    )
    return float(re.findall(r"tps = ([0-9.]+)", run_client(arguments, server, command_line, script))[0])


def compare_servers(
    arguments: argparse.Namespace, servers: dict[str, PostgresqlProtocolServer], suite: Suite, pattern: str
) -> list[str]:
    """Returns one table row for each connection count."""
    rates: dict[int, dict[str, list[float]]] = collections.defaultdict(lambda: {name: [] for name in servers})
    for _ in range(arguments.repeat_count):
        for specification in arguments.servers:
            for count in specification.connection_counts:
                steal_seconds = read_steal_seconds()
                rate = measure_rate(arguments, servers[specification.label], suite, pattern, count)
                rates[count][specification.label].append(rate)
                steal = compute_steal_percent(steal_seconds, arguments.seconds)
                print(f"{pattern} {specification.label} {count}: {rate:,.0f}/s, {steal}% steal", flush=True)
    for label, server in servers.items():
        for query in suite["checks"]:
            if run_command("psql", "-XAtc", query, environment=server.get_client_variables()) != "t\n":
                sys.exit(f"{query!r} is not true on {label} after {pattern}")
    return [format_row(pattern, count, list(rates[count].values())) for count in sorted(rates)]


def format_row(pattern: str, connection_count: int, rates_by_server: list[list[float]]) -> str:
    cells = [
        f"{statistics.median(rates):,.0f} ({min(rates):,.0f} to {max(rates):,.0f})" if rates else ""
        for rates in rates_by_server
    ]
    first, last = rates_by_server[0], rates_by_server[-1]
    ratio = f"{statistics.median(first) / statistics.median(last):.2f}" if first and last else ""
    return f"| `{pattern}` | {connection_count} | {' | '.join(cells)} | {ratio} |"


def main() -> None:
    arguments = parse_arguments()
    replica_count = arguments.node_count // 2  # With the primary, a majority.
    for specification in arguments.servers:
        if specification.server_type is PostgresqlServer:
            standby_names = f"'ANY {replica_count} (*)'" if replica_count else "''"
            specification.settings.setdefault("synchronous_standby_names", standby_names)
    with launch_servers(arguments, arguments.servers, arguments.node_count) as launched_servers:
        servers = {}
        for specification, server in launched_servers:
            if not isinstance(server, PostgresqlProtocolServer):
                raise SystemExit(f"server {specification.label} does not use the PostgreSQL protocol")
            servers[specification.label] = server
        lines = [f"| Pattern | Connections | {' | '.join(servers)} | Ratio |"]
        for name, suite in SUITES.items():
            selected_names = list_patterns(suite) if name in arguments.patterns else arguments.patterns
            patterns = [pattern for pattern in list_patterns(suite) if pattern in selected_names]
            if not patterns:
                continue
            for loaded_server in servers.values():
                load_tables(arguments, loaded_server, suite)
            for pattern in patterns:
                lines += compare_servers(arguments, servers, suite, pattern)
        print(*lines, sep="\n")
